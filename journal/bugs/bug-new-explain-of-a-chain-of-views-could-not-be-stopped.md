# EXPLAIN of a chain of views could not be stopped

**Showed as:** With 500 materialized views that each read the one before, `EXPLAIN VIEW` of the last took 32 s on a debug build, under a
`statement_timeout` of 8 s.

**Cause:** For each arrangement it asks which other relations share it, and that loop never checked the statement's budget.

**Fix:** It does, so a timeout, a cancel or the 10 s for planning end it.

**Test:** `crates/sql/tests/sql/limits.rs`, `explain_of_a_long_chain_of_views_stops_when_it_is_no_longer_wanted`.

**Cost:** An `EXPLAIN` that would take over 10 s of CPU is refused.
