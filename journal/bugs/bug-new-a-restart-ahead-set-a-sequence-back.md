# A restart ahead set a sequence back

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** Others drew past an open transaction's `RESTART WITH 100`. After its commit, those values came again.

**Cause:** PostgreSQL makes them wait. Here they go on, and the restart is made at the commit.

**Fix:** That commit gets SQLSTATE 40001 if the restart was ahead of all values, and no longer is. One that goes back, even within a node's block of values, simply takes effect at the commit.

**Test:** `test_a_restart_ahead_does_not_commit_once_others_have_drawn_past_it` in `tests/test_sequence_calls.py`.

**Cost:** None.
