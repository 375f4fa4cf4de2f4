# `ON CONFLICT` after a `SELECT` without `FROM` was a syntax error

**Showed as:** `INSERT INTO t SELECT 1, 2 ON CONFLICT DO NOTHING` failed with 42601.

**Cause:** The parser took `ON` for the last column's alias.

**Fix:** It is no alias if `CONFLICT` follows.

**Test:** `crates/sql/tests/sql/writes.rs`, `on_conflict_may_follow_a_select_that_has_no_from`.

**Cost:** None.
