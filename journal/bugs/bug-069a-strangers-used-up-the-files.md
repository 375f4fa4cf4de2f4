# Idle strangers used up a node's open files

**Showed as:** Under a limit of 4,096 files, idle connections put a node out of its cluster.

**Cause:** Each port took 4,096 connections, whatever the limit.

**Fix:** The ports share what is left after 4,096 files, or half of a lower limit, are kept for the node. Sockets that are
still closing count.

**Test:** `tests/security/test_ways_in.py`, `test_idle_strangers_cannot_use_up_a_nodes_files`.

**Cost:** Under a limit below 16,544 there are fewer connections than the default, and a warning says so.
