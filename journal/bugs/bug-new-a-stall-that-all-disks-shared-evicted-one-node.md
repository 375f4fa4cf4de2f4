# A stall that all disks shared evicted one node

**Showed as:** The disks of all three nodes, or of two, stalled for 7 to 10 s. Just as they came back, one node was evicted. If its
disk was half a second behind the others, that happened in seven runs of seven, and at be0037a in one of five.

**Cause:** [A sync of 6 s evicts its node at once](bug-new-a-hung-disk-stopped-writes-for-nine-seconds.md), if it stands out from the
median. Nodes report twice a second, each at its own moment, so the last to say that a shared stall was over stood out with all of its length.

**Fix:** Only that part of a sync counts which came after the other disks were last about as slow.

The stall can also depose the coordinator. One that was elected just as it ended had not seen that it was shared, and in one run evicted the last node for 12.6 s.
It now goes by its own disk: only that part of a sync counts which came after its own was last failing.

**Tried, and undone:** Every new coordinator gave a hung disk 1.5 s. Beside many cuts, the lead then wandered for all 600 s of `the_lead_soon_comes_to_a_voter_that_can_go_on`.

**Test:** `crates/control/src/simulation/stragglers.rs`, `the_last_disk_to_come_out_of_a_stall_that_all_shared_is_left_alone`.
`a_disk_that_goes_on_hanging_after_a_stall_that_all_shared_is_evicted` guards the other side.
`a_new_coordinator_leaves_the_last_disk_to_come_out_of_a_shared_stall_alone` has the election.

**Cost:** A disk that goes on hanging after a shared stall is given up to 6 s from the end of that stall.
