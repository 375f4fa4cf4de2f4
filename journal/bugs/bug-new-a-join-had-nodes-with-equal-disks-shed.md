# A join had nodes with equal disks shed

**Found by:** A model that tested the core from outside.

**Showed as:** All disks took 150 or 250 ms for each sync, one at a time. A node joined, and healthy nodes were then shed in turn, as having slow disks.
Each shed started more copying. At 250 ms, 3 nodes were shed in 150 s, and 94 shards were still short of copies.

**Cause:** The disk's test timed its wait behind the node's own syncs. We logged every sync: while shards were copied, up to nine were ahead of a new one, which
then took 2.5 s. Over 0.75 s a disk counts as failing, and `control::spare_syncs` then keeps that figure for eight commits.

**Fix:** A node counts its syncs, and times those that begin alone (`host::Syncs`). That time is taken off the test's for each sync that was ahead of it and has ended
(`control::meter`). A disk that hangs ends none. One that syncs many files at once is left the time of a lone sync. The same run then shed no node, and repair ended.

**Tried first:** Allowing that to every disk of up to 0.75 s. One of 0.6 s beside three quick ones was then shed after 11.2 s, instead of 3.8 s. So it holds only up to 375 ms.

**Still open:** Slower disks are timed with their queue, so one may still stand out among equals. One run at 500 ms shed none, and one of a4d8d79 shed one.
A join among disks of a second [stops writes](bug-new-a-join-stops-writes-while-all-disks-are-very-slow.md).

**Cost:** A disk of up to 375 ms no longer counts as failing when it is busy. It is still shed if it stands out, but not where that costs a copy.

**Test:** `tests/failures/test_slow_disks.py`, `test_the_copying_for_a_join_does_not_make_disks_seem_to_fail`. Of its 120 readings, 51 were over 0.75 s before, and none with the fix.
The unit tests in `crates/control/src/meter.rs` cover the disks that must still be found.

A model that attacked this measured one more cost. With one disk of four at 0.35 s a sync, writes were quick again after about 14 s, and not 4, in three runs.

**Mended since,** for disks of any speed. A disk is [judged by the ticks' syncs](../861-when-is-a-slow-node-as-bad-as-a-dead-one.md), whose time is divided among the syncs that ended meanwhile, and a node that lags on a disk like the others' is not charged.
The simulation's `a_node_that_queues_its_own_syncs_on_a_disk_like_the_others_stays` tries 50 to 1,000 ms, and `test_writes_go_on_as_a_node_joins_while_every_sync_takes_a_second` keeps all four real nodes.
