# A node that lags is evicted after nine seconds, and not six

**Showed as:** In the simulation of `control`, a node with a healthy disk that never finished its round was evicted 8.7 to 9.4 s
after that began, in 18 runs of 3 to 8 nodes. A node that leaves a tick unfinished is to be evicted after 6 s.

**Cause:** The 6 s count from when the coordinator knows who is behind. It asks only once a tick has been open for 1.5 s, and reads
the answers at its next roll call.

**Fix:** None. The first seconds could be counted too, but the coordinator can't tell a node that will never finish from one that has
more work, such as the owner of a hot key. One that needs 7 or 8 s for a tick would then be evicted, and its heir would be given the
same work. Counting them for each late tick would also make a few shorter delays add up to an eviction. That is worse than a
pause of 3 s more, so it was not tried.

**Test:** `crates/control/src/simulation/stragglers.rs`, `a_node_that_leaves_a_tick_unfinished_is_evicted_after_about_six_seconds`,
which is expected to fail. It fails in earnest beyond 10 s.
