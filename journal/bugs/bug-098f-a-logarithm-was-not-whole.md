# The logarithm of a power of its base was not whole

**Showed as:** `floor(log(10, 1000))` was 2.

**Cause:** It is a quotient of two rounded logarithms.

**Fix:** Since c57a5c8, the quotient is rounded if the base to that power is the argument. That is now part of the
kernel.

**Test:** `crates/sql/tests/sql/values.rs`, `times_numbers_and_matches_at_their_edges_equal_postgresql`.
