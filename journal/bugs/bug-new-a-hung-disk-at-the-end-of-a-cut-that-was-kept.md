# A hung disk at the end of a cut that was kept stopped the cluster

**Showed as:** Of three nodes, two lost their link, and one of them was left out. Then the other's disk hung. No tick committed,
although the third node and the one that was left out could have gone on.

**Cause:** Of the nodes that are unwelcome, the first that made up the copies was kept, and that could be the one whose disk hung.

**Fix:** Nodes with a failing disk, or that have stalled or are unfit, are tried last. If one is needed all the same, for the only
whole copy of a shard, those that it makes needless are dropped again. So the two ends of a cut are not swapped for ever.

**Test:** `crates/control/src/simulation/tests/cuts.rs`,
`a_node_that_was_left_out_for_a_cut_is_called_back_if_the_disk_at_the_other_end_hangs` and the two after it.
