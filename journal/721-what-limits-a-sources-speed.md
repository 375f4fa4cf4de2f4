# What limits a source's speed?

All these runs had eight cores, with priority, on a machine whose load was 220 to 380. Like runs differ by up to two times.

## PostgreSQL: the sender pays to wake us

[Journal 482](482-how-fast-can-a-source-follow-postgresql.md) took `pg_recvlogical` for the ceiling, and found no gain in a reader that naps. A raw socket shows otherwise, on 50,000 of pgbench's transactions:

| | Seconds | The sender's CPU | Reads |
| --- | --- | --- | --- |
| Decoding in SQL, with nothing sent | 0.21, 0.42, 0.30 | | |
| A reader that blocks | 2.75, 5.19, 5.36 | 2.4 to 3.1 s | about 200,000 |
| One that naps for 0.3 ms | 0.81, 0.82, 1.49 | 0.7 to 1.1 s | 2,300 |
| **1 ms** | 1.01, 0.73, 1.08 | 0.7 to 0.9 s | 800 |
| 4 ms; 15 ms | 1.57 to 2.41; 0.97 to 1.23 | 0.7 to 1.9 s | 400; 230 |

So the log is read on a thread that naps again. Unlike the first attempt, it passes events on in batches. The benchmark now also times such a raw reader, as "sending alone", and first moves all slots up, since the older ones decoded the last backlog again.

`python -m benchmarks.postgres_source --scale 10`, with PostgreSQL 18 and no `fsync` there. Ours includes 0.1 to 0.3 s for `RESUME` and signing in.

| 100,000 transactions, s | Ours | Nodes' CPU | Subscriber | `pg_recvlogical` | Sending alone |
| --- | --- | --- | --- | --- | --- |
| Before (d65f9fe7) | 2.84, 3.36, 3.71 | 4.5, 4.7, 6.5 | 2.95, 2.61, 3.52 | 3.13, 3.42, 3.74 | 1.86, 1.64, 1.51 |
| **Naps and batches (6f55249e)** | 2.16, 4.31, 2.21 | 2.9, 6.3, 3.1 | 3.77, 3.13, 3.26 | 3.17, 3.28, 3.28 | 1.81, 1.83, 1.58 |
| The same, while being watched | 2.61, 3.28, 2.16, 1.76 | 4.6, 5.3, 3.0, 2.7 | 3.98, 3.49, 3.68, 3.67 | 2.88, 3.08, 3.18, 2.34 | 1.80, 1.88, 1.87, 1.07 |
| Also writing only every 200 ms (6b605da7, with main) | 4.00, 4.94, 4.46 | 3.0, 2.9, 2.6 | 3.78, 3.07, 3.78 | 3.37, 3.27, 3.02 | 1.72, 1.68, 1.75 |

| One update of 500,000 rows, s | Ours | Subscriber | `pg_recvlogical` | Sending alone |
| --- | --- | --- | --- | --- |
| Before | 5.21, 4.58, 4.90 | 6.06, 6.06, 4.79 | 4.73, 2.75, 3.77 | 3.96, 3.72, 4.52 |
| **Naps and batches** | 4.27, 5.15, 5.57 | 4.68, 5.13, 5.65 | 5.00, 2.94, 4.69 | 5.33, 4.15, 3.82 |

By medians, small transactions now drain 1.5 times as fast as by the subscriber or by `pg_recvlogical`, in 1.2 times the time of sending alone. The large one did not gain, and takes 1.1 times as long as `pg_recvlogical`.
**Twice the subscriber is not met,** and sending alone hardly meets it. In each run that we watched, the last row showed within about 0.2 s of the sender's reaching the end.

**Fewer writes failed.** Ticks had two thirds of our CPU, so we wrote a backlog only five times a second. It took twice as long, and was removed. We don't know why. That build also had other changes, such as shorter time slices for SQL's threads,
but they were not the cause. With them and without this one (5ca49f1a), at a load of 13 to 30:

| Seconds | Ours | Nodes' CPU | Subscriber | `pg_recvlogical` | Sending alone |
| --- | --- | --- | --- | --- | --- |
| 100,000 transactions | 3.05, 1.57, 1.51 | 2.5, 2.4, 2.2 | 1.83, 2.91, 2.55 | 3.69, 3.68, 4.00 | 1.51, 1.06, 0.98 |
| The same by d65f9fe7, just before, at a load of 30 to 66 | 4.45, 4.17, 4.61 | 9.1, 8.5, 8.8 | 3.78, 3.07, 2.56 | 4.32, 5.45, 5.34 | 1.83, 1.62, 1.88 |
| One update of 500,000 rows | 5.22, 5.37, 5.45 | 2.3, 2.6, 2.6 | 5.51, 5.57, 5.25 | 6.64, 5.39, 5.87 | 4.95, 5.43, 4.72 |
| The same by d65f9fe7 | 4.97, 4.08, 4.99 | 3.2, 2.6, 4.0 | 3.20, 3.86, 4.69 | 5.05, 4.39, 4.03 | 5.17, 4.60, 3.63 |

Where PostgreSQL's processes lacked the priority that ours had, the old build took 9 to 12 s at scale 30, and the subscriber under 5.

With the last build, the snapshot took 0.96, 0.85 and 0.80 of the time of `COPY`. First snapshots of other runs took 0.97 to 1.45, and once 7.5 at a load of 1,000. At 4,400, 4,900 and 6,100 transactions a second, p99 lag was 93, 89 and 61 ms.

## Kafka: no gain was found

`python -m benchmarks.kafka --nodes 2 --workers 1 --messages 3000000`, in thousands of messages for each second of the nodes' CPU:

| | `none` | `upsert` |
| --- | --- | --- |
| Before | 275, 280; under `perf` 256, 416 | 332, 229; under `perf` 222, 289 |
| Before, with a proxy that delays empty fetches | 252 | 270 |
| Reads of 1 MB and not 4, and numbers parsed without trimming (39c9002d, with main) | 246, 270, 276 | 244, 278, 257 |
| The same, as the load fell from 175 to 30 | 290, 356, 287, 279, 279, 301 | 275, 280, 271, 281, 489, 270 |

That is about a million messages a second. **By medians the aim of 300,000 is missed,** though [491](491-how-are-kafkas-messages-read.md) met it on four cores. The changes aimed at 8% of the profile, which the noise hides, so no gain is claimed.

Page faults, `mprotect`, receiving and polling in librdkafka's thread had 17% of one profile and 37% of another. The test broker sends a whole partition of 118 MB in one answer, and answers an empty fetch at once. We blamed the second habit, and the proxy showed that it is not the main one.
Decoding JSON has 27%. Not tried: a faster parser, and the library's batch call, which needs `unsafe`.
