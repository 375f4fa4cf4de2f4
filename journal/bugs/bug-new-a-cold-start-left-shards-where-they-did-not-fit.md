# A cold start left shards on nodes where they did not fit

**Showed as:** Two of three nodes had all the shards and too little memory for them, although the third was back.

**Cause:** Shards that their owners could not load stayed with those owners.

**Fix:** They go, once, to a member that has just returned.

**Test:** `tests/faults/test_faults_processes.py`, `test_a_cold_start_gives_shards_that_do_not_fit_to_the_node_that_was_away`;
`crates/control/src/placement/tests.rs`, `shards_that_do_not_fit_go_once_to_a_member_that_has_just_returned`.
