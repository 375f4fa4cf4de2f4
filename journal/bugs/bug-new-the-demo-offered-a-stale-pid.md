# The demo offered the pid of a node that had died

**Showed as:** After a node was killed, the demo went on showing `kill -9` with its pid, which could by then be another program's. If the first node
died, it went on showing that node's addresses.

**Cause:** Those lines were made once, at the start.

**Fix:** They are made again when a node ends, from the nodes that live, and say that one is down.

**Test:** `crates/deltrie/tests/larchmont.rs`, `the_demo_stops_offering_the_pid_of_a_node_that_has_died`.

**Cost:** None.
