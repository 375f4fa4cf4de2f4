# A hung disk at the end of a cut that was kept stops the cluster

**Showed as:** Of three nodes, two lose their link, and one of them is left out. Then the other's disk hangs. No tick commits,
although the third node and the one that was left out could go on.

**Cause:** Of the nodes that are unwelcome, the first that makes up the copies is kept, and that may be the one whose disk hangs.

**Fix:** None yet. The choice must weigh failing disks and cuts together, or it swaps the two ends for ever where the hung
disk has the only whole copy of a shard. Nothing is lost, and the cluster goes on once the node with that disk is stopped.

**Test:** `crates/control/src/simulation/tests.rs`,
`a_node_that_was_left_out_for_a_cut_is_called_back_if_the_disk_at_the_other_end_hangs`, which is expected to fail.
