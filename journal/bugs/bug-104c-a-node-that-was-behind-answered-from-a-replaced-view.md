# A node that was behind answered from a view that had been replaced

**Showed as:** A plain view of constants gave its old rows after its replacement had been acknowledged through another
node.

**Cause:** A query that scanned nothing was planned from the node's own catalog, without asking the cluster.

**Fix:** A query that names any relation reads at a confirmed time.

**Test:** `tests/transactions/test_commits.py`, `test_a_node_that_is_behind_does_not_answer_from_a_view_that_was_replaced`.

**Cost:** Such a query takes a round trip, and needs a quorum.
