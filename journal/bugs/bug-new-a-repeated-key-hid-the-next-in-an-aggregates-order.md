# A repeated key hid the next one in an aggregate's order

**Showed as:** In a one-off query, `string_agg(x, '' ORDER BY i, i, x)` was not sorted by `x`. Two constant keys of one value did the same.

**Cause:** DataFusion drops the repeat from the order, and not from the values that it sorts by.

**Fix:** It is given each key once.

**Test:** `crates/sql/tests/sql/reads.rs`, `a_key_that_an_aggregate_is_ordered_by_twice_hides_no_other`.

**Cost:** None.
