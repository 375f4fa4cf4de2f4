# Some stored values could not be read back from their text

**Showed as:** A dump in CSV or JSON lines succeeded, and its restore failed on the least timestamp, a far date, or an interval of
mixed signs (cases 28b, 41b).

**Cause:** They could be stored and printed, but not parsed.

**Fix:** The parsers read all that can be printed, and `kernel::storable` refuses the rest when it is written. A dump reads each
text back as it writes it. See [167](../167-how-does-a-restore-know-it-restored.md) and [181](../181-when-are-two-values-the-same.md).

**Test:** `tests/queries/test_types.py`, `test_whatever_is_stored_reads_back_from_its_text_and_the_rest_is_refused`;
`tests/loading/test_restoring.py`, `test_random_schemas_names_and_values_come_back_from_every_format`.

**Cost:** The lowest 30 years of a date's or a timestamp's range are refused.
