# An array parameter kept its blank space

**Showed as:** `= ANY($1)` missed the items of an array that was written on several lines, and took `\NULL` for NULL. An
item with an open quote was dropped.

**Cause:** Only blanks were skipped before an item, an escape did not mark it as text, and the end was not checked.

**Fix:** All blank space around an item is skipped unless it is quoted or escaped. An open quote is an error.

**Test:** `tests/clients/test_postgres.py`, `test_an_array_in_text_is_read_as_postgresql_reads_it`.
