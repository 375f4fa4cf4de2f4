# A write that waited for a lock ignored its timeout

**Showed as:** With a `statement_timeout` of 1 s, an `INSERT` waited 10 s for another's lock.

**Cause:** It waits inside its commit, which nothing could interrupt.

**Fix:** On the Postgres port, a cancellation or a timeout takes away the permission of a write that a lock holds back,
and ends a commit's own wait for a lock. Permission is asked for as a write goes into a tick, so one that is in a tick
runs to its end.

**Test:** `tests/transactions/test_commits.py`, `test_a_write_that_waits_for_a_lock_is_withdrawn_at_its_timeout`.
