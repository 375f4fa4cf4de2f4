# The consensus log passed the memory limit

**Showed as:** Large changes of the catalog took nodes past `--memory` ([193](../193-what-did-independent-searches-find.md)).

**Cause:** The log was trimmed by its count of entries alone.

**Fix:** It is trimmed by its bytes too.

**Test:** `crates/consensus/tests/cluster/size.rs`, `a_few_large_commands_do_not_pile_up_in_the_log`; `tests/schemas/test_catalog.py`,
`test_large_changes_do_not_pile_up_in_the_log_and_a_node_that_missed_them_catches_up`.
