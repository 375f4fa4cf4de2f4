# A stall that all disks shared evicted one node

**Showed as:** The disks of all three nodes, or of two, stalled for 7 to 10 s. Just as they came back, one node was evicted. If its
disk was half a second behind the others, that happened in seven runs of seven, and at be0037a in one of five.

**Cause:** [A sync of 6 s evicts its node at once](bug-new-a-hung-disk-stopped-writes-for-nine-seconds.md), if it stands out from the
median. Nodes report twice a second, each at its own moment, so the last to say that a shared stall was over stood out with all of its length.

**Fix:** Only that part of a sync counts which came after the other disks were last about as slow. A coordinator that is elected just
as the stall ends has not seen that, and may still evict the last node, which then returns by itself.

**Test:** `crates/control/src/simulation/stragglers.rs`, `the_last_disk_to_come_out_of_a_stall_that_all_shared_is_left_alone`.

**Cost:** A disk that goes on hanging after a shared stall is given up to 6 s from the end of that stall.
