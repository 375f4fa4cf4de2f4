# A node that had long been away never found its cluster

**Showed as:** While a node was down, its seeds and all the voters that it knew were drained. When it started again it
waited for those, and the cluster never heard of it.

**Cause:** Only the node looked for the cluster. A leader greeted only its voters and seeds.

**Fix:** A leader also greets the evicted nodes, one in each round.

**Test:** `crates/consensus/tests/cluster/formation.rs`,
`a_node_whose_voters_and_seeds_have_all_left_while_it_was_away_is_found`

**Cost:** An evicted node's address is called until it is drained.
