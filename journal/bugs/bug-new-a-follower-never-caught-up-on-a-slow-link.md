# A follower never caught up on a slow link

**Showed as:** A node that had missed megabytes of changes to the catalog stayed behind
([193](../193-what-did-independent-searches-find.md)).

**Cause:** What it had missed took longer to arrive than a request was given.

**Fix:** Appends are bounded in bytes, and a transfer that makes progress goes on.

**Test:** `tests/faults/test_faults_network.py`, `test_a_node_that_missed_megabytes_of_changes_catches_up_over_a_slow_link`.
