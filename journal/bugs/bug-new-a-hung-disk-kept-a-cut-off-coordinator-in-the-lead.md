# A hung disk kept a cut-off coordinator in the lead

**Showed as:** Among five real nodes, the coordinator's links to two were cut, and the disk of a third took 40 s for each sync. Those two and the fifth could
have gone on, but no write was acknowledged for 88 s at 1e53fc6, until the slow syncs had ended. Nothing was lost.

**Cause:** A voter whose disk hangs still answers its leader. So the coordinator kept the lead, with a majority that could log nothing, and waited for its next
generation to be confirmed. The coordinator's simulation does not show that, since there a hung voter still logs.

**Fix:** If a voter's sync has taken 10 s, and the other voters within reach are no majority, the coordinator asks who reaches the nodes that it misses.
If some voter with a sound disk does for 5 s, it hands over (`Coordinator::log_awaits_hung_disk`). At first the hung voter's own word counted too.
In the simulation, five nodes with that voter as their only bridge then passed the lead round without end, where they had gone on after about 45 s.

**Test:** `tests/faults/test_faults_network.py`, `test_a_coordinator_whose_majority_needs_a_hung_disk_makes_way`. For the bridge,
`crates/control/src/simulation/tests/cuts.rs`, `a_coordinator_does_not_resign_for_nodes_that_only_a_voter_with_a_hung_disk_reaches`.

**Cost:** Writes still stop for those 15 s and a change of coordinator. If every majority needs that disk, the lead may pass round while a link is cut.
