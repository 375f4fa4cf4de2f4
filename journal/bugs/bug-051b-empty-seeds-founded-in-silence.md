# Empty seeds founded a new cluster, and turned the old data away in silence

**Showed as:** All the seeds lost their disks while the node with the data was away. They founded an empty cluster. When
that node called, it exited with the advice to empty its folder, and they said nothing.

**Cause:** `--expect` was required, so every start was also a first start.

**Fix:** `--expect` is optional. A node without it neither founds a cluster nor counts towards a founding, and the guide
and `deploy/` give it only for the first start. If seeds do found one, they name each node of another cluster that
calls, in the log, the status and the findings. That node says to keep its folder.

**Test:** `tests/operations/test_membership.py`, `test_empty_seeds_without_expect_found_nothing` and
`test_a_cluster_that_empty_seeds_founded_names_the_node_with_the_old_data`

**Cost:** Greetings have two more fields, and `/status` has `foreign_nodes`. A node without `--expect` paces its
greetings as if there were 32 nodes, so a much larger cluster sends more of them than before. Empty seeds that still
have `--expect` [can't tell](bug-new-empty-seeds-with-expect-found-a-new-cluster.md) a first start from a lost one.
