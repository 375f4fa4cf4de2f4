# WITH RECURSIVE read a table in place of a later query

**Showed as:** A query that named a later one of its `WITH` got the table of that name.

**Cause:** `RECURSIVE` was ignored.

**Fix:** Under it, a reference to the same or a later query is refused.

**Test:** `crates/sql/tests/sql/clauses.rs`, `a_write_inside_with_is_refused_even_if_nothing_reads_it`.
