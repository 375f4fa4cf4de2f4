# A drain went by an old list of nodes

**Showed as:** A node that was cut off refused to drain one that had joined since: "is not a node of this cluster". And `deltrie drain` said "can be stopped" on
the word of any ready node that did not list the leaving one, even if it had yet to hear of its joining. That was found by reading, and shown with a played node.
One attempt with a paused node did not show it, as that node was no longer ready when it woke.

**Cause:** Both took one node's list of members for the cluster's.

**Fix:** A node refuses a drain only after the cluster has confirmed that it is up to date. Its answer to a drain names its generation, and the command ignores
any status from an earlier one.

**Test:** `tests/failures/test_stale_answers.py`, `test_a_drain_is_not_refused_by_an_old_list_of_nodes` and `test_a_drain_does_not_end_on_the_word_of_a_node_from_before_the_join`.

**Cost:** While the cluster is down, a drain that would be refused gets "unavailable" instead, after 13 s. The answer of `/drain` has one more field.
