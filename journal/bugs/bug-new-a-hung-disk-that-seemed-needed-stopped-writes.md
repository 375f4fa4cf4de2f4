# A hung disk that seemed to be needed stopped writes

**Showed as:** In the coordinator's simulation, a cut left a shard with one copy that was marked whole, and that disk then hung. Other
nodes had the shard too. Writes stopped for 2 minutes, and in some runs for all of the 300 s that were watched.

**Cause:** A node that seems to be needed stays until its generation is given up, which for a recovery takes 2 minutes. Even then the others
were tried only if they had been marked whole at the last commit. And a coordinator that was cut off from them did not count
itself as waiting for data, so it did not resign.

**Fix:** A generation is given up after 10 s if a few of its disks have hung for all that time. That doubles with each try
(`control::coordinator::stall`). The nodes that are well are then tried, whatever is known of them. If the disk is still awaited after that, a
coordinator makes way for a voter that reaches more. With an unchanged coordinator, all of 1,228 runs with random cuts and a later hang went on within 20 s.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_disk_that_hangs_while_it_seems_to_have_the_only_whole_copy_is_soon_done_without` and the two after it.

**Cost:** If the disk really is needed, a hang of over 10 s now costs a recovery, and a try of 5 s without it.
