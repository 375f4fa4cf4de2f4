# What does a small write cost, and must each key wait a tick?

## One row

One-row writes ran at 0.4 of PostgreSQL with 64 clients, and 1.0 with 256. The aims are 0.75 and 2. In a profile of updates, binding the statement again took 15%, moving and allocating futures 13%, and the read index for the catalog 4%.

- A prepared write whose parameters are plain is bound once, and filled in (`sql::session::template`). Whatever is unusual binds it again.
- The catalog is confirmed [as a lookup's time is](520-how-does-a-read-learn-its-time.md).
- Rare steps are boxed, and work that need not wait sets no timer.

These were not measured apart, nor apart from [the new pacing of ticks](510-who-waits-for-a-tick.md). On a quiet machine, as medians of three runs, with CPU µs for a write:

| Over PostgreSQL | One node, before | After | Three nodes, before | After |
| --- | --- | --- | --- | --- |
| `INSERT`, 64 clients | 0.41, 315 | 0.54, 176 | 0.24 | 0.33 |
| 256 | 0.96, 206 | 1.40, 110 | 0.44 | 0.95 |
| `UPDATE`, 64 clients | 0.47, 296 | 0.56, 179 | 0.28 | 0.37 |
| 256 | 1.14, 210 | 1.80, 107 | 0.58 | 1.06 |

**On one node both aims are missed.** We expected CPU to be the limit, but the node uses 2.0 to 2.7 of its 4 cores. A lone write takes 1.9 ms, where PostgreSQL's takes 0.4: a tick syncs its log and then Raft's, and passes through several threads.
With 64 clients, a write takes 5.5 ms, since it also waits for the tick before. The profile is flat.

## A transaction's keys

[Journal 320](320-who-decides-a-write-by-key.md) made a transaction wait a tick for each new key, which took one-at-a-time updates to 0.18 to 0.35 of their old rate.

| Option | Why not |
| --- | --- |
| Go on without the lock, and check at the commit | `READ COMMITTED` would fail where PostgreSQL waits. |
| Lock the table for 50 ms at a time | Others would get one tick in each 50 ms. `NOWAIT` would fail, and false deadlocks appear. |
| **Chosen:** escalate the lock while nobody else wants the table, and shrink it to its keys when somebody does | Others lose two ticks, once for each doubling of the transaction's keys. |

A request that meets an escalation always waits, even with `NOWAIT`, and is judged once the keys are known. So is a deadlock. The locked row is now read by the short path for lookups.
With 100 updates in each transaction, on one node of a very busy machine, an update took 3,400, 5,000 and 4,300 µs of CPU before, and 340, 350 and 310 after. The build from before key locks was not run again.

## One deadline

A transaction's statement [once waited 17 s](420-did-the-new-work-keep-the-promises.md). Only its wait for a lock was bounded after a failure. Its later steps gave up only while ticks stood still, and a write that others' locks kept
out of the ticks never did. Both now end at the request's one limit. The wait was not reproduced, so we don't know that this was its cause. A wait for a lock that meets no failure has no limit but the holder's lease of 20 s, as before.
