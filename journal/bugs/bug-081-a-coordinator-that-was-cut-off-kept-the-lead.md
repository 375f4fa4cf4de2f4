# A coordinator that could not reach two nodes stopped everybody

**Showed as:** Of five nodes with two copies, the coordinator was cut off from two. The other four reached each other and
held everything, but it kept the lead and waited for ever.

**Cause:** It took what it could not reach for dead, and never asked what the others could reach.

**Fix:** While the cluster waits for nodes, the other voters are asked to ping those. If one of them gets answers for 5 s,
the coordinator resigns. The lead goes round the voters in order, so it comes to one that can go on. Nodes that are really
down cause no election.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_coordinator_that_alone_cannot_reach_the_copies_of_a_shard_makes_way`
