# A lock's queue has no deadline

**Showed as:** In [the full audit](../642-does-everything-hold-at-once.md), on three nodes, statements passed the 15 s that a request may wait. One node was 150 ms away and could not be shed:
a transaction's statement then waited over 20 s, and a `COMMIT` 17.9 s. Two commits took 17 and 17.9 s while a node lacked memory. Two `ALTER TABLE`s of 40 rows were refused after 21.8 and 27.3 s,
as one node was slow and another failed. The machine had up to four times as much work as cores. No answer was wrong.

**Cause:** A wait for a lock [is bounded only after a failure](../522-what-does-a-small-write-cost.md#one-deadline), and each holder needs several ticks. The test shows that with 48 writers of one table.
That the audit's waits had this cause is inferred from their timing. An `ALTER` also takes many ticks of its own.

**Fix:** A waiting request adds up the slow ticks, of 250 ms or more, among the first eight of each holder that goes ahead of it (`node::write::locks`).
After 11 s it is refused with 57P03, if those were half of its wait. That leaves the last one that gets the lock time for its own ticks.

| Other rules, of which none was built | Why not |
| --- | --- |
| End every wait for a lock at 13 s | A write behind a staged write, an `ALTER` or an idle transaction now waits, as in PostgreSQL. It would fail. |
| End it if ticks are slow | Those same holders are what makes ticks slow. |
| End it once a few holders have gone ahead | When a long holder ends, all but the first few behind it would fail, though the queue is moving fast again. |

**Cost:** A queue that would have drained in 20 s now refuses its tail. An `ALTER`'s own ticks are work and not a wait, and still have no bound.

**Still open:** Only the queue is bounded. [Later audits](../760-did-earlier-claims-and-outboxes-keep-the-promises.md) on three nodes saw a `COMMIT` and an `UPDATE` take 17 s, with ticks up to 4.5 s apart,
and seven changes to tables and views take 18 to 21 s.

**Test:** `tests/test_lock_queues.py`.
