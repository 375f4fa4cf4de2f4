# Copies waited for a disk that took no snapshots

**Showed as:** A node's log worked, but the rename that ends each snapshot failed. Another node was lost, and some shards stayed short of copies,
though a sound node could have taken them. In the simulation, such a node was drained, restarted and joined again, and the moves onto it
never ended, in 10 of 200 seeds. No other move ended meanwhile, since all switch at once. Nothing was lost, and the node logged `a snapshot was not copied`.

**Cause:** A new copy is filled with snapshots, and placement did not know whose disk takes none. The node tried again without end.

**Fix:** A node whose own disk has failed for 5 s to save a copy that it lacks says so (`node::copies::refusal`). If another node could take such a copy,
the coordinator *passes it over*: the shard gets a goal with a stand-in (`control::placement::stand_ins`). That is an ordinary move, so nothing is dropped before
the stand-in is whole. The node keeps its shards, and its share of whole copies. If no other node can take the copy, nothing changes. The ledger records who
is passed over, so any coordinator evens the shares out again when the refusal has run out and no move is under way.

At first a goal left out an owner that had a stand-in. Started on such folders, 1e53fc6 dropped that owner's copy at the switch, and committed a generation
that no node of either build would enter. The owner now stays in its goal, and is only not waited for. So 1e53fc6 can go on from any of these folders, and waits for that disk as before.

Two other fixes were weighed. Evicting the node would lose the whole copies that it does have, and would not ask whether the others have room.
Emptying it as if it were draining would move all its shards for a disk that was full for a moment.

Two of those seeds ran out of descriptors first. That was the simulated disk, which kept every deleted file open; it now closes them.

**Test:** `tests/operations/test_resizing.py`, `test_a_lost_copy_is_made_again_on_a_disk_that_can_take_it`; `control::simulation::refusals`;
`control::placement::tests`, `one_repair_goes_round_the_nodes_that_are_passed_over_and_drops_no_copy_that_counts`; and
`SIMULATION_UNSAVED=1`, which no longer drains such a node again when it comes back.

**Cost:** Protocol 7, and one more field at the end of the ledger, which older folders may lack. Only a try shows whether a disk is mended, so while it is not, each try
costs up to three generations. Tries are 30 s apart at first, and 16 minutes in the end. A mended node may wait that long for its share, unless it is restarted.
While a drain is under way, no node is passed over if the others would then lack the room for that drain.
