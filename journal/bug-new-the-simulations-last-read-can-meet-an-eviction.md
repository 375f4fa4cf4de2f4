# The simulation's last read can meet an eviction

**Showed as:** Seed 886415, and seed 892141 with `SIMULATION_COMMITS=1`, at 945503b: a table "can't be read at the end".

**Cause:** The simulation takes the cluster for whole as soon as the faults stop. The node that it reads from is then rightly left out
for what it did during them, and refuses. So these seeds end without their last comparison.

**Fix:** None yet, and none was tried. The simulation could wait until evictions for earlier faults have had their time.

**Test:** `crates/simulation/tests/seeds.rs`, `the_last_read_goes_to_a_node_that_stays`, which is expected to fail.
