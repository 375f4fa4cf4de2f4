# A lock's queue has no deadline

**Showed as:** In [the full audit](../642-does-everything-hold-at-once.md), on three nodes, statements passed the 15 s that a request may wait. One node was 150 ms away and could not be shed:
a transaction's statement then waited over 20 s, and a `COMMIT` 17.9 s. Two commits took 17 and 17.9 s while a node lacked memory. Two `ALTER TABLE`s of 40 rows were refused after 21.8 and 27.3 s,
as one node was slow and another failed. The machine had up to four times as much work as cores. No answer was wrong.

**Cause:** A wait for a lock [is bounded only after a failure](../522-what-does-a-small-write-cost.md#one-deadline), and each holder needs several ticks. The test shows that with 48 writers of one table.
That the audit's waits had this cause is inferred from their timing. An `ALTER` also takes many ticks of its own.

**Fix:** None. It is open.

**Test:** `tests/known_bugs/test_lock_queues.py`, which is expected to fail.
