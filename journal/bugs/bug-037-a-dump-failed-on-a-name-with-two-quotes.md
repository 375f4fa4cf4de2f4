# A dump failed on a name with two quotes in a row

**Showed as:** A table named `"12'' records"` could not be dumped (case 37).

**Cause:** The parser's printer takes two quotes in a row for one that is escaped.

**Fix:** Names are quoted so that they parse back, in `TRUNCATE` and `COPY` too. See
[167](../167-how-does-a-restore-know-it-restored.md).

**Test:** `tests/loading/test_restoring.py`, `test_random_schemas_names_and_values_come_back_from_every_format` and
`test_truncate_and_copy_tell_one_quote_in_a_name_from_two`.
