# A large catalog caused a loop of evictions

**Showed as:** A node that took seconds to receive the catalog was evicted each time
([193](../193-what-did-independent-searches-find.md)).

**Cause:** The catalog travelled on the link that probes use.

**Fix:** It no longer holds up probes, and is sent only to nodes that lack it.

**Test:** `tests/faults/test_faults_network.py`, `test_a_catalog_that_takes_seconds_to_arrive_keeps_no_node_out`;
`crates/control/src/simulation/tests.rs`, `a_large_catalog_is_sent_only_to_the_nodes_that_lack_it`.
