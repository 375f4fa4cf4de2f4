# The search for members stopped the coordinator of a large cluster

**Showed as:** In the coordinator's simulation, 60 links among 1,000 nodes were cut. Each search for members then took 5 s of a debug build's
time, in which a coordinator answers nobody, and it was repeated with every beat.

**Cause:** The search was allowed a step for each node, and each step looked up the holders of all 16,000 shards by name.

**Fix:** A step looks only at the shards whose holders all have a cut link. That search takes 50 ms. The choice of which unwelcome nodes to keep
likewise looks only at the shards that the others lack.

**Test:** `crates/control/src/coordinator/connected.rs`, `a_step_looks_only_at_the_shards_whose_holders_are_all_cut`.
