# The findings call all shards whole while two nodes of three are down

**Found by:** a model that tried the product as a new user.

**Showed as:** The console and `system.findings` said "2 nodes down" and "Every shard has all its copies". Each shard had one copy within reach.

**Cause:** `members` in `session/src/monitor/findings.rs` takes the count from the last generation, which can't change without a quorum. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_misleading_reports.py`, `test_the_findings_do_not_call_all_shards_whole_while_two_nodes_of_three_are_down`, which is expected to fail.
