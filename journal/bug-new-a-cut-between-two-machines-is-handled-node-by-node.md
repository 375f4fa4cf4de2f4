# A cut between two machines of many nodes is handled a few nodes at a time

**Showed as:** Of five machines with four or six nodes each, two could not reach each other. No write was acknowledged for 29 to
45 s in four runs. When two machines were cut off from all the others, with up to eight nodes each, the pause was 1.1 to 2.5 s.

**Cause:** The coordinator hears both sides, so it learns of the cut only from broken links. A node's mesh reports the first that
breaks, and each generation takes about 8 s to find the next. So each leaves out only one or two nodes.

**Fix:** None yet. A node could try all its peers when one link breaks, or the coordinator could blame a whole machine.

**Test:** `tests/known_bugs/test_promises.py`, `test_a_cut_between_two_machines_of_many_nodes_stops_writes_for_at_most_15_s`,
which is expected to fail.
