# A hung disk was called back and evicted without end

**Showed as:** In the coordinator's simulation, with three links cut and one disk hung, five to ten generations started each second, for
over a minute. No tick committed. In other runs a node was said to be evicted "because it can't reach", with no name after that.

**Cause:** The search called the node back, since it had had the only whole copy of a shard at the last commit. That made it a copy
that was not yet whole, and no longer a former holder, so the next review saw no need for it. A node that the search left out was always blamed for a cut.

**Fix:** Until a generation commits, such a node counts as a former holder. A node is blamed for a cut only if it has one.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_hung_disk_that_is_called_back_is_not_evicted_and_called_back_without_end` and
`a_node_that_is_left_out_for_its_disk_is_not_said_to_be_cut_off_from_nobody`. The [full try](bug-new-a-hung-disk-that-seemed-needed-stopped-writes.md) of the
nodes that are well ends this loop too, so the first test fails only without both.

**Cost:** None.
