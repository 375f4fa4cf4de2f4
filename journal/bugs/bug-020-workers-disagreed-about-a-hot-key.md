# After a failure, workers disagreed about a hot key

**Showed as:** An index gave each row of a hot key twice, and a `DELETE` through it damaged the table. With a key that had cooled,
a recovery deadlocked (cases 20, 22).

**Cause:** A generation began by merging the records of hot keys that workers remembered, and a node that had missed a generation
remembered an old one.

**Fix:** Each shard carries the layout of its view, and workers compare them. A view on which they differ is built again. A
table's hot keys come from its saved record alone. See [160](../160-what-may-a-returning-worker-keep.md).

**Test:** `crates/dataflow/tests/recomputation/main.rs`, `hot_keys_stay_right_when_workers_return_and_rebuilds_are_cut_short`.

**Cost:** Such a view is rebuilt whole, though most workers may have agreed.
