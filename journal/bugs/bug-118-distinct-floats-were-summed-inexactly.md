# A one-off sum of distinct floats lost terms

**Showed as:** `sum(DISTINCT x)` of 1e20, -1e20, 1 and 2 was 0 in a query and 3 in a view.

**Cause:** With `DISTINCT`, the query used DataFusion's running sum.

**Fix:** The exact sum serves for both.

**Test:** `crates/sql/tests/sql/values.rs`, `a_sum_of_distinct_floats_is_exact`.
