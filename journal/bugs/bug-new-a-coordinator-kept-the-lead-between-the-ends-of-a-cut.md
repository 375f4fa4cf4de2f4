# A coordinator kept the lead between the two ends of a cut

**Showed as:** In the coordinator's simulation with five voters, a node with a slow disk took the lead. It reached only two others, which could not
reach each other. It began one generation after another with those two, and no tick ever committed, though three nodes could have gone on.

**Cause:** A coordinator asked whether other voters reach more nodes only while it waited for nodes, data or a disk. Here it lacked none of these.
Nor did it resign for its own disk, since it saw no majority of fit voters.

**Fix:** It also asks while a link between members keeps breaking. If another voter then reaches a node that it can't, and nothing commits for 5 s, it resigns.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_coordinator_that_reaches_only_the_two_ends_of_a_cut_makes_way`.

**Cost:** None that we measured.
