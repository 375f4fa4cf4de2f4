# A very slow disk cost a generation for each tick

**Showed as:** In the coordinator's simulation, one of two nodes took 11 s for each sync. In 15 minutes 27 generations started and 26 ticks committed.
Before [hung disks were given up on sooner](bug-new-a-hung-disk-that-seemed-needed-stopped-writes.md), none started and 80 committed.

**Cause:** The wait for a hung disk doubles with each try, but went back to 10 s whenever a step finished. So the next tick was given up again.

**Fix:** It goes back only once no disk has been seen to hang for 30 s (`control::coordinator::stall`). The same runs now have 1 generation and 77 ticks or more.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_very_slow_disk_that_is_needed_does_not_cost_a_generation_for_each_tick`.

**Cost:** A second disk that hangs within those 30 s, and seems to be needed, is waited for at least twice as long.
