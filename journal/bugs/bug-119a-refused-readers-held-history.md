# Readers that were refused stopped compaction

**Showed as:** While clients kept asking for a time that was long gone, a table's history was never let go.

**Cause:** Each held that time until it was refused, so some such hold was in every vote.

**Fix:** If a worker of the reader's node has let the time go, the owners are asked before any hold is taken.

**Test:** `tests/subscriptions/test_readers.py`, `test_readers_that_keep_asking_for_a_time_that_is_gone_hold_no_history`

**Cost:** `AS OF` a past time, and resuming, first wait for one step of a worker.
