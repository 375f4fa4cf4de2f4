# A damaged dump was restored as if it were whole

**Showed as:** A file that was cut short, or had a flipped bit, gave fewer or other rows with success.

**Cause:** `dump.json` said nothing about the files' contents.

**Fix:** It has a checksum of each, which a restore checks first (c57a5c8).

**Test:** `tests/loading/test_restoring.py`, `test_a_restore_fills_a_table_that_was_emptied_and_fails_on_one_that_was_changed`.
