# Empty seeds founded a cluster while a node of another build was calling

**Showed as:** Seeds that came back empty, with `--expect` and a release of another protocol, founded a new cluster
while a node that had the old data was calling them.

**Cause:** Its calls ended in the handshake, before the greeting that tells of a cluster.

**Fix:** No cluster is founded within 5 s of a call that was turned away for its protocol or its evaluator. The status says so.

**Test:** `tests/upgrades/test_upgrades.py`, `test_empty_seeds_found_no_cluster_while_a_node_of_another_build_calls`.

**Cost:** A first start waits while any node of another build calls the founder, even an empty one.
