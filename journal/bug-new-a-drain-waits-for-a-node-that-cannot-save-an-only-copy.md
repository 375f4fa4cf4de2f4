# A drain waits for a node that can't save the only copy of a shard

**Showed as:** With `--copies 1`, and every rename failing on the leaving node, its drain had not ended after 20 s. It ended once renames worked again,
with no row lost.

**Cause:** New replicas are filled only from the owner's snapshots, and this owner can't finish any.

**Fix:** In part. If nodes that stay have a whole copy of each of its shards, the node [leaves after 10 s](bug-new-a-node-with-a-full-disk-could-not-be-drained.md).

**Still open:** With the only copy, it must not leave. The owner would have to send a snapshot that it has not stored, which has not been tried.

**Test:** `tests/known_bugs/test_disks.py`, `test_a_node_that_cannot_write_snapshots_can_be_drained_of_the_only_copies`, is expected to fail.
