# A correlated subquery misses outer rows while a count is negative

**Showed as:** The random tester, with many more retractions than usual, found two views that differed from their queries,
in some 50,000 answers while a count was negative. Each had a correlated subquery and `now()`.

**Cause:** Likely, and not confirmed: a subquery that is more than a join is computed for the `DISTINCT` values
of the outer rows. A value whose counts add up to zero or less is not among them, so its outer rows find nothing. A view
and a query plan `now()` differently, and so differ in where they take those values from.

**Fix:** None yet. The values would have to be those of all outer rows whose count is not zero, which no reducer gives.
The answers are right again once the negative row is cancelled.

**Test:** `crates/sql/tests/sql/negative.rs`, `a_correlated_subquery_sees_an_outer_row_whose_count_is_negative`, which is
expected to fail.
