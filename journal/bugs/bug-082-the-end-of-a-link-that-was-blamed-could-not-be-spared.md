# The end of a broken link that was blamed could not be spared

**Showed as:** Two nodes could not reach two others (82a), or a new node could not reach one that had the last copy of a
shard (82b). Generations failed for ever, although some majority was connected and had all the data.

**Cause:** One end of each link was blamed, whatever it held. If it was needed it was called back, and so was the broken link.

**Fix:** When the chosen members still include both ends of a link that keeps breaking, the coordinator tries keeping each
end in turn. It adds the other members, and then former holders of shards, leaving out any that is cut off from one
already taken. It starts the set with the most whole shards, if that may hold them all. That greedy search missed some
sets, and [has been replaced](bug-new-the-search-after-many-cuts-missed-nodes-that-could-serve.md).

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `of_two_sides_that_only_the_coordinator_can_hear_one_goes_on` and
`a_new_node_is_left_out_if_the_node_that_it_cannot_reach_is_needed`
