# A date was cut at its first blank

**Showed as:** `2024-01-05 to 2024-01-09` was stored as a good date, and `Bc` was dropped.

**Cause:** What followed a blank or a `T` was not read.

**Fix:** Since c57a5c8, all of the text is parsed, or it is refused.

**Test:** `crates/sql/tests/sql/values.rs`, `times_numbers_and_matches_at_their_edges_equal_postgresql`.
