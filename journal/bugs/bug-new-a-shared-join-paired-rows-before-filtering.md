# A shared join paired rows before it filtered them

**Showed as:** A view with a filter on a hot key could not be read for over two minutes.

**Cause:** A view that shared a whole arrangement had its filters applied above the join.

**Fix:** Both sides are filtered inside the join. See [230](../230-where-does-a-shared-joins-filter-run.md).

**Test:** `crates/dataflow/tests/side_filters.rs`,
`a_hot_key_costs_its_rows_and_the_pairs_that_pass_whichever_side_is_filtered_or_changes`.
