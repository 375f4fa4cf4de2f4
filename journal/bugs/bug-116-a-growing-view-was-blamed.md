# A view that merely grew with its table was emptied

**Showed as:** A view with one row of 320 bytes for each short row of its table failed for memory, and no write was
refused.

**Cause:** Any view three times as large as the tables was taken to have exploded.

**Fix:** A built view with at most two rows for each row of the tables, of at most 4 KiB on average, is not blamed for
its size until the node is about to pass its limit.

**Test:** `crates/dataflow/tests/limits.rs`,
`a_view_with_a_row_for_each_of_its_tables_is_not_blamed_for_a_full_node_and_one_with_many_is`

**Cost:** Writes are refused where such a view used to give way.
