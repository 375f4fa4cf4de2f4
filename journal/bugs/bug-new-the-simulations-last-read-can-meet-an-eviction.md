# The simulation's last read can meet an eviction

**Showed as:** Seed 886415, and seed 892141 with `SIMULATION_COMMITS=1`, at 945503b: a table "can't be read at the end".

**Cause:** The test was wrong. It took the cluster for whole as soon as the faults stopped, and allowed the last read no refusal. In 886415 the node had held
ticks up on a lossy network for seconds, and was shed 0.7 s after the loss ended, by measurements that cover the last 2 s. In 892141 its files had been damaged
0.3 s before it found that out, and it was evicted. Both are as designed, and the refusal was explicit.

**Fix:** The last read comes as early as before, and has one excuse: it is refused as unavailable, and its own node is left out within 3 s of the last storm, or
within the scrub's 12 s if disks were harmed. The cluster must then become whole and stay so, and the same node must answer every read, with no excuse.
A seed that passed before runs exactly as it did.

**Test:** `crates/simulation/tests/seeds.rs`, `seeds_that_once_failed_pass`. With the engine of be0037a both seeds take this path and pass. Later changes have moved 892141 off it.

**Cost:** None.
