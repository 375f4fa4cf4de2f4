# An index on a missing table was skipped

**Showed as:** `CREATE INDEX IF NOT EXISTS taken ON missing (a)` succeeded with a notice. PostgreSQL fails with 42P01.

**Cause:** The index's name was looked at before its table and its columns.

**Fix:** They are checked even if the name is taken.

**Test:** `crates/sql/tests/sql/catalog.rs`, `an_index_whose_name_is_taken_must_still_make_sense`.

**Cost:** None.
