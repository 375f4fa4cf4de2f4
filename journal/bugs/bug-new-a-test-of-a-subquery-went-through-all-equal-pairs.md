# A test of a subquery went through all pairs of equal rows

**Showed as:** The random tester's seed 910456 got no answer in 60 s. It has a `NOT IN` with about 55,000 equal keys on each side.

**Cause:** In a one-off query, DataFusion's semi-, anti- and mark joins pair each row with all of its matches, though one is enough.
Views already join with distinct keys.

**Fix:** The subquery's rows are made distinct in the columns that the join reads (`sql::session::execute`).

**Test:** `crates/sql/tests/sql/reads.rs`, `a_test_of_a_subquery_does_not_go_through_all_pairs_of_equal_rows`.

**Cost:** The subquery's rows are hashed once more. Rows that differ in a column of the condition, other than by one inequality, are
still compared pair by pair.
