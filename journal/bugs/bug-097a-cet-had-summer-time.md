# `CET` had summer time

**Showed as:** A time in July with the zone `CET` was stored an hour early.

**Cause:** The abbreviation was read as a place's name.

**Fix:** Since c57a5c8, an abbreviation has a fixed offset or is refused.

**Test:** `crates/sql/tests/sql/values.rs`, `times_numbers_and_matches_at_their_edges_equal_postgresql`.
