# Another site could read the status of a node on loopback

**Showed as:** A page whose name pointed at 127.0.0.1 could read tables' names and hot keys.

**Cause:** `/status` and `/metrics` were outside the check of `Host`.

**Fix:** They are inside it.

**Test:** `tests/security/test_security.py`, `test_another_site_cannot_watch_a_node_on_loopback`.

**Cost:** A monitor of such a node must use an IP address, `localhost` or the node's `--host`.
