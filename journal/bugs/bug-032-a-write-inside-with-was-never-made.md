# A write inside WITH was acknowledged and never made

**Showed as:** `WITH logged AS (INSERT ...) UPDATE ...` succeeded, and inserted nothing (case 32).

**Cause:** A `WITH` query was bound only where it was named, so one that nothing read never reached the refusal of writes there.

**Fix:** It is bound where it is defined. See [175](../175-how-do-two-uses-of-one-query-agree.md).

**Test:** `crates/sql/tests/sql/clauses.rs`, `a_write_inside_with_is_refused_even_if_nothing_reads_it`.

**Cost:** Such a statement is refused.
