# A cut between two machines of many nodes was handled a few nodes at a time

**Showed as:** Of five machines with four or six nodes each, two could not reach each other. No write was acknowledged for 29 to
45 s in four runs.

**Cause:** The coordinator hears both sides, so it learns of the cut only from broken links. A node's mesh reports the first that
breaks, and each generation took about 8 s to find the next. So each left out only one or two nodes.

**Fix:** In the generation after a break, until a tick commits, the nodes of those two machines ping each other. With up to 32 nodes,
all do. Two that miss each other for 3.5 s count as cut, and all such links are dealt with at once. The pause was 10.3 s, of which
TCP took 6 to give up the first link. On two cores shared with eight busy loops it was 10.4 to 10.7 s, in seven runs.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_cut_between_two_machines_of_many_nodes_costs_one_of_them_and_two_generations`;
`tests/faults/test_faults_network.py`, `test_a_cut_between_two_machines_of_many_nodes_stops_writes_for_at_most_15_s`.

**Cost:** A cut between two living nodes now has one of them left out after about 10 s, where it could last about 14 before.
