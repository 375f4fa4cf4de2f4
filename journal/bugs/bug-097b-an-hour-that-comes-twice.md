# The hour before the clocks go back was cut to the next

**Showed as:** `date_trunc('hour', at, 'Europe/Paris')` gave a time after its argument.

**Cause:** It went through the local time, which comes twice.

**Fix:** Since c57a5c8, a unit below a day is taken off the instant itself.

**Test:** `crates/sql/tests/sql/values.rs`, `times_numbers_and_matches_at_their_edges_equal_postgresql`.
