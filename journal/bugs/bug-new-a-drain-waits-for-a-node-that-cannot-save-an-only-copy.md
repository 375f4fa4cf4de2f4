# A drain waited for a node that couldn't save the only copy of a shard

**Showed as:** With `--copies 1`, and every rename failing on the leaving node, its drain had not ended after 20 s. It ended once renames worked again,
with no row lost. With more copies, that node's shards were not repaired either.

**Cause:** New replicas were filled only from the owner's snapshots, and this owner couldn't finish any.

**Fix:** If an owner has given up on a shard's snapshot, a replica that is not whole asks it for the tables as of that checkpoint. The owner
sends them from memory, and the replica writes them as a base of its own (`node::copies::unstored`). That counts as any snapshot does, once it is
synced and its checkpoint is saved. Such a node is now drained like any other, and no longer [leaves early](bug-new-a-node-with-a-full-disk-could-not-be-drained.md).
A disk that takes no snapshots still can't be given a copy, so [a repair or a move goes round it](bug-new-copies-wait-for-a-disk-that-takes-no-snapshots.md).

**Test:** `tests/operations/test_resizing.py`, `test_a_node_that_cannot_write_snapshots_can_be_drained_of_the_only_copies` and the next two; `tests/memory/test_limits.py`,
`test_a_lone_node_on_a_full_disk_can_hand_its_rows_to_a_new_one`. The simulation has the fault with `SIMULATION_UNSAVED=1`.

**Cost:** Protocol 6. The owner makes a pass over the shard for each such replica, and the checkpoint lasts until they are filled. Those bases have no
views, so a node that takes one over computes them. A full disk now holds up inserts until its drain is over, and not only for 10 s.
