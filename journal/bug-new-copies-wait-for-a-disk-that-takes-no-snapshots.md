# Copies wait for a disk that takes no snapshots

**Showed as:** A node's log worked, but the rename that ends each snapshot failed. Another node was lost, and some shards stayed short of copies,
though a sound node could have taken them. In the simulation, such a node was drained, restarted and joined again, and the moves onto it
never ended, in 10 of 200 seeds. No other move ends meanwhile, since all switch at once. Nothing is lost, and the node logs `a snapshot was not copied`.

**Cause:** A new copy is filled with snapshots, and placement does not know whose disk takes none. The node tries again without end.

**Fix:** None. The wait ends once the disk works, or its node is drained or stopped. Two fixes were weighed, and neither was built:

- The node could say that it is unfit. It would then be evicted with the whole copies that it does have, and come back about once a minute to fail again.
  The usual cause is a full disk, when the others are nearly full too, and an eviction does not ask whether they have room.
- Placement could empty the node as if it were draining. A disk that was full for a moment would then move all its shards, and something would have to bring them back.

Two of those seeds ran out of descriptors first. That was the simulated disk, which kept every deleted file open; it now closes them.

**Test:** `tests/known_bugs/test_disks.py`, `test_a_lost_copy_is_made_again_on_a_disk_that_can_take_it`, is expected to fail, and checks that a drain ends the wait.
With `SIMULATION_UNSAVED=1`, a node that comes back with such a disk is drained again.
