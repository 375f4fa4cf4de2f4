# A `RANGE` frame missed peers in later batches

**Showed as:** Past 8,192 rows, a frame that ends at `n PRECEDING` held only some of the rows whose key is NULL or
infinite.

**Cause:** DataFusion's streaming window takes such a frame for complete at once.

**Fix:** A `RANGE` frame that ends at an offset is computed by the operator that waits for all rows.

**Test:** `crates/sql/tests/sql/values.rs`, `tables_of_several_batches_equal_postgresql`.

**Cost:** Such a window keeps a second copy of its input.
