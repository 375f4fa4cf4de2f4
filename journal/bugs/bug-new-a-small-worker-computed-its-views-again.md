# A small worker computed its views from their tables after a restart

**Found by:** the test of a rolling upgrade, [in one run of eight](../680-why-did-a-different-test-fail-each-time.md) on a starved machine.

**Showed as:** Views that the upgrade did not touch were computed again. So was a view of 20,000 rows on three nodes, after half of them were updated over 12 s and a node was restarted.

**Cause:** A worker lets go of its history at half its live size, but asked for a checkpoint only at 4 MiB or after 30 s.

**Fix:** It asks at a quarter of its live size, as a large one does, once that is 32 KiB and the last checkpoint is 2 s old. The run above then computed nothing again; it was run once on each build.

**Test:** `a_small_worker_asks_for_a_checkpoint_before_half_of_it_has_changed` in `crates/node/src/replicas/schedule/tests.rs`.

**Cost:** A small cluster that changes fast takes a checkpoint every 2 s, and not every 30. A worker of any size still lets go of its history if half of it changes before a checkpoint can end.
