# A header after a blank line was loaded as a row

**Showed as:** The table held its columns' names.

**Cause:** The reader of names passed over blank lines, and the reader of rows did not.

**Fix:** A CSV file whose first line is blank is refused.

**Test:** `tests/loading/test_load_and_dump.py`, `test_a_load_that_cannot_start_says_what_to_change`.
