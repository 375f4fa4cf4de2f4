# The seconds of an interval of mixed signs were wrong

**Showed as:** `extract(second FROM INTERVAL '1 day' - '01:00:10')` was 50, and not -10.

**Cause:** They were taken from the whole span.

**Fix:** Since c57a5c8, each field comes from one of the interval's three parts.

**Test:** `crates/sql/tests/sql/values.rs`, `times_numbers_and_matches_at_their_edges_equal_postgresql`.
