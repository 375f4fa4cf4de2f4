# A large catalog stopped a cold start on slow links

**Showed as:** Three nodes with 3 MB of definitions were started again on links of 2 Mbit/s, and took no write in 70 s. On such links
one definition of 600 kB got nodes evicted again and again, and its `CREATE` ended in doubt.

**Cause:** A long answer counted as progress, but a long request did not. So its link was [given up](../007-why-did-one-link-go-deaf.md)
after 6 s, and the sending started over. A large edit was also repeated with every heartbeat, on the link that probes use.

**Fix:** A server says that a long request is still arriving, which keeps the link and renews the timeout. A cold start waits for a large
catalog to arrive, and does not send it a second time. A large edit goes by the link for data, one copy at a time, and so does its entry in the log.

**Test:** `crates/exchange/tests/slow_links.rs`, `a_request_that_keeps_arriving_outlasts_its_timeout_and_keeps_its_link`. In
`tests/faults/test_faults_network.py`, `test_a_cluster_with_a_large_catalog_starts_again_over_slow_links` and
`test_a_large_definition_crosses_slow_links_and_nobody_is_evicted`.

**Cost:** Protocol 5. Writes still wait while an edit is sent: that `CREATE` took 7 to 13 s.
