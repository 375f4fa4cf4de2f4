# A scan over a narrow link holds up other nodes' subscribers

**Found by:** a model that tried the suspects from a reading of the core.

**Showed as:** Three queries read a table through a node whose link had 20 Mbit/s. A subscriber of another table, at another node, heard nothing for about 4 s.

**Cause:** Rounds of pushes go in lockstep (`node/src/read/push.rs`), and their messages queue behind scans' rows on the bulk lane of `Network::stream`. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_bad_links.py`, `test_a_scan_through_one_node_does_not_hold_up_the_subscribers_of_another`, which is expected to fail.
