# After a restart, all writes waited for the slowest view

**Showed as:** A healthy cluster with one slow view took no write, to any table, for over a minute after a restart (case 02b).

**Cause:** No tick opened until every view was rebuilt, all in one round.

**Fix:** Each view is rebuilt in a background round of its own, beside the ticks. See [161](../161-what-must-wait-for-a-rebuild.md).

**Test:** `tests/views/test_rebuilds.py`, `test_a_restart_serves_tables_and_other_views_while_one_view_needs_minutes`;
`crates/dataflow/tests/rebuilds.rs`, `a_view_that_is_slow_to_rebuild_holds_up_neither_ticks_nor_other_views`.

**Cost:** A rebuild exchanges more messages.
