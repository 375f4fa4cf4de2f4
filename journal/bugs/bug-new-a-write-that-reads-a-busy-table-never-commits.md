# A write never commits if it reads a busy table that its user may only read

**Found by:** a model that read the fixes of subscribers and transactions, and tested them from outside.

**Showed as:** Beside a producer, `UPDATE report SET scans = (SELECT count(*) FROM scans)` got 40001 twenty times of twenty. The last release ran it.

**Cause:** Such a user may no longer [keep writers out](bug-new-a-reader-kept-writers-out.md). What it has read is checked a tick later, when that has changed.

**Fix:** None yet. A statement that is alone in its transaction could lock as before, for a bounded time. There was no time to try that.

**Test:** `tests/known_bugs/test_unlocked_reads.py`, which is expected to fail.

**Cost:** None yet.
