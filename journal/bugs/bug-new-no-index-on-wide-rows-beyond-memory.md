# No index could be built on wide rows that exceed memory

**Found by:** a model that tested storage and memory from outside.

**Showed as:** `CREATE INDEX` on rows of 1 KiB failed with 53200 on an idle node, as did each view that keeps the rows.

**Cause:** `Passes::begin` sized a pass by rows and time, and what a pass makes can't go to disk. Besides, a new view was blamed for a full node by all that it had built, even on disk.

**Fix:** The workers together hold about a 32nd of `--memory` of such work (`StepMemory::work_bytes`). A pass is sized by the bytes that the last one made. A view that tries to catch up within a tick leaves it at that size. While a worker can spill, a build is blamed only for its pass.

That built indexes and joins, but `DISTINCT`, `min` and a window were still refused a step of 12 MiB, on four workers in 320 MiB. So a view's sorters have the same bound, and one window of a read takes about 1 MiB from all runs together, not 256 KiB from each.

A window over one partition, or over ten, still failed, since a pass can't be cut within a key. What such a pass brings and makes now goes to scratch files as it grows (`Spillway`).

**Test:** `a_view_of_wide_rows_is_built_a_few_megabytes_at_a_time` in `crates/dataflow/tests/limits.rs`, and `test_an_index_can_be_built_on_wide_rows_that_exceed_memory` and `test_a_window_can_be_built_on_one_partition_that_exceeds_memory` in `tests/memory/test_beyond_memory.py`. The test of shortages in `crates/dataflow/tests/recomputation` also runs each seed with work cut to 1,500 bytes.

**Cost:** Small nodes take more passes, each with a wait for all workers. That was not measured. A worker waits for the writes of a pass that spills.
