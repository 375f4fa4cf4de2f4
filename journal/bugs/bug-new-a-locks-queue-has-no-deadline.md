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

**Cost:** A queue that would have drained in 20 s now refuses its tail.

That bounded only the queue. [Later audits](../760-did-earlier-claims-and-outboxes-keep-the-promises.md) on three nodes saw a `COMMIT` and an `UPDATE` take 17 s, with ticks up to 4.5 s apart,
and seven changes to tables and views take 18 to 21 s.

**Cause of those:** A step gave up only while ticks stood still. A write's wait for its tick was not counted against later steps, and each sequence and each part of a rewrite began a new 13 s.
Beside a node 200 ms away, with 28 statements at once, a `CREATE TABLE` took 41 s and an `UPDATE` of twelve sequences 66 s.

**Their fix:** A request has one clock, from its port on (`node::deadline::clock`). It is due when its waits add up to 13 s, or 13 s after it arrived if half of its time was lost. A step that needs only ticks then gives up if there has been a
failure or a slow node, though ticks go on. Producers, staged writes and waits for room keep the patient rule. Those 28 statements were then all answered within 13.1 s.
We first counted a slow node only while commits were a second apart. That bounded none of them.

**Its cost:** 22 of those 28 were refused or left in doubt, where all but one had succeeded late.

**What that left:** A statement that worked for over 7 s and then met a failure could wait as long again.
Three full audits ran side by side, once each, with 420 s of faults, on a machine with up to five times as much work as cores. Their build, 1baaa5dd, still had the first rule for a slow node, and a new wait for each sequence.

| Seed | Outcome |
| --- | --- |
| 6402 | An `ALTER TABLE` was left in doubt after 18.5 s, while ticks stood still. That fits 9 s of work and 9 s of waiting, but was not traced. |
| 7601, 7602 | Every promise was kept. So it was in one run of seed 7602 before the fix. |

**The last fix:** A statement whose client has heard nothing is refused once it is 13 s old and has lost 2 s to a failure, unless its own work has passed 15 s (`Pulse::has_made_late`).
That holds in any wait, and through the parts of a staged write. Nobody knows how much work is left, so a promise for short statements must cost long ones something. This rule ends those only at their start.

| Time that counts as lost | Why |
| --- | --- |
| Every stall since it was sent, if a generation has ended | |
| All the time for which a node is named as distant or pausing, within a minute of the first time in a generation | Without this, an `ALTER` beside a node 200 ms away passed 17 s in 2 runs of 16: no tick took a second, so none of its time was lost. Without the minute, no long statement could ever run in such a cluster. |
| Otherwise only a stall that has lasted 3 s and is not over | A cut link takes 7 s to be found. But a long tick of a busy cluster must not end a statement afterwards. |
| Not even that, once the statement has a write of over 250,000 rows or 32 MiB, or changes over 100 entries of the catalog | The tick may be its own. Such a statement can thus be late by the time that a failure takes to be found. |
| Nor while it waits for a scan | A scan needs no tick. At first another client's long one got a healthy query refused. A scan can thus be as late. |

**Its cost:** A long statement that loses 2 s to a failure in its first 15 s of work is now refused, or left in doubt, where it used to succeed. A takeover after a crash takes less than that.
Producers, and answers that have begun, are as patient as before.

**What that left in turn:** The three audits did not pass. They ran twice, side by side, on a release build of e1b04181, at a low priority on a shared machine. With five to eight times as much work as cores, 15 requests were late,
and service was refused with no failure too. With up to six times as much, no `ALTER` or view was late, and only these requests broke a promise. None was traced.

| Seed | Late |
| --- | --- |
| 6402 | Two `COMMIT`s of contending transactions were given up by their clients after 20.1 s. No generation ended meanwhile. Each lock request counts its own slow ticks, which may be why the queue's rule missed them. |
| 7601 | An `INSERT ... ON CONFLICT` was given up after 20.4 s, as the two other nodes came back with empty disks |
| 7602 | Such a `COMMIT` got 40001 after 17.9 s, also within one generation |

A model ran them again on 4510c55d, with up to six times as much work as cores, and traced the late requests in their records. All three failed.

| Late | Cause | Fix |
| --- | --- | --- |
| Six `COMMIT`s, 20 s | The tables that a commit writes were counted among those that its user may only read. With two of them, it gave up its place in the queue three times. | They are not counted. |
| Two pairs of upserts, 18 s | Each statement of one query had a new deadline. | Those of one transaction share their age, for its first 15 s (`clock::next_statement`). |
| An `UPDATE`, 16.7 s | Inferred: the slow ticks of a holder that was there first were not counted. | They are, and they add up over a request's queues. |

**Their cost:** With ticks of a second or more, more waits are refused after 11 s, also with no failure.

**Still open:** On ca556c32, which has these fixes, all three failed again, with four to seven times as much work as cores. No answer was wrong. Fifteen requests took 17 to 53 s: eight `ALTER`s, three `COMMIT`s, three batches and a `GRANT`.
Ten were refused with no failure, nine of them in a lock's queue. Backups passed 180 s in each, and in two, service took over a minute to return. These were not traced to the end.
The `COMMIT`s seem to have waited for holders that need more than the eight ticks that count. To count more would turn late answers into refusals with no failure, which the audit forbids too.

**Test:** `tests/transactions/test_lock_queues.py`, `tests/transactions/test_deadlines.py` and `crates/node/src/deadline/tests.rs`. At 2bf9115e, a statement that had worked for 10 s when two of three nodes were killed was answered after 20.1 s.
