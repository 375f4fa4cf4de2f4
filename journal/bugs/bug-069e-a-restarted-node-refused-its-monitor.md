# A restarted node called its monitor's password wrong

**Showed as:** `/metrics` gave 401 while the cluster waited for its other nodes.

**Cause:** The empty catalog that a node starts with was taken for the last known one.

**Fix:** Until it has seen a commit, the node answers 503 to all but the administrator.

**Test:** `tests/security/test_ways_in.py`, `test_a_node_that_knows_no_users_yet_calls_no_password_wrong`.
