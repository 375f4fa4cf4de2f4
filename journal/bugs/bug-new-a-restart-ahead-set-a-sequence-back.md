# A restart ahead set a sequence back

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** Others drew past an open transaction's `RESTART WITH 100`. After its commit, those values came again.

**Cause:** PostgreSQL makes them wait. Here they go on, and the restart is made at the commit.

**Fix:** That commit gets SQLSTATE 40001 if others have moved the sequence's mark meanwhile, and it is now past the new start. A restart at the sequence's first value is meant to give values again, and always commits. If the new start is behind the mark, the statement has all nodes give up their unused values, so that any draw moves the mark.

**Failed try:** The first fix guarded only a restart at or past the mark, and not one at the sequence's new `START`. A model that tested the core from outside got values twice after `RESTART WITH 601`, when 600 had been given and the mark was 1,023, and after `START WITH 5000 RESTART`.

A model that attacked the second fix showed two needless refusals. Under `REPEATABLE READ`, the snapshot's older mark passed for a change. And `LOCK TABLE`, `max(id)` and `RESTART` failed 3 times in 25 beside six writers, whenever one of them took a block. We then left out the guard under any lock, and it got 500 ids twice beside a lock on another table.

The third fix left it out only under a lock on all the sequence's tables, and a value that was drawn for something else still came twice. The guard now holds always, and under such a lock draws wait for the transaction. See [831](../831-how-does-a-restart-commit-beside-writers.md).

**Test:** `test_draws_wait_for_a_restart_under_a_lock`, `test_a_restart_ahead_does_not_commit_once_others_have_drawn_past_it` and `test_a_restart_among_a_nodes_unused_values_commits_only_if_none_is_drawn` in `tests/schemas/test_sequence_calls.py`.

**Cost:** In a transaction, a restart that goes back to a value other than the first can fail while others draw, and skips some values if it is rolled back.
