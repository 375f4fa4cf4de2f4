# After many cuts, the search for members missed nodes that could serve

**Showed as:** In the coordinator's simulation, a third of the links among 5 to 8 nodes were cut at random. In 315 runs some nodes that all
reached each other had a whole copy of every shard. In 28 of those, no tick committed in 200 s.

**Cause:** The search of [82](bug-082-the-end-of-a-link-that-was-blamed-could-not-be-spared.md) tried only two sets. Each failed generation
also forgot which of its former holders had been whole. Once data was missing, everybody was called back, with the cuts, for good.

**Fix:** The search branches on every cut (`control::coordinator::connected`), and goes by the whole copies of the last commit. A set that
lacks data for 5 s makes way for the next best. A coordinator that is cut off itself counts its 5 s across those generations. Of 1,081 such
runs all went on, within 23 s. With a change of coordinator in the middle all 1,098 did, within 2 minutes.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `whatever_links_are_cut_the_nodes_that_can_go_on_together_are_found`.

**Cost:** The problem is NP-hard, so the search stops at the best set that it has found after looking at about 500,000 nodes and shards.
