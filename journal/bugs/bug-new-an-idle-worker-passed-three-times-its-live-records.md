# An idle worker passed three times its live records

**Showed as:** A worker with a few wide rows stored over three times as many records
([193](../193-what-did-independent-searches-find.md)).

**Cause:** It held history back to the last checkpoint. That was limited in bytes alone, and the count of ticks grows even when
all is idle.

**Fix:** The updates of such counts are limited in number too.

**Test:** `tests/disks/test_state.py`, `test_an_idle_worker_with_a_few_wide_rows_stays_within_3x_in_records`.
