# How fast can a source follow PostgreSQL?

**The aims:** p99 under 1 s from an upstream commit to our subscriber, at pgbench's highest rate on four cores. A backlog drained twice as fast as by PostgreSQL's own subscriber, or as
fast as the upstream decodes. A snapshot in at most 1.5 times what `COPY` takes.

`python -m benchmarks.postgres_source`, with PostgreSQL 18 and `fsync` off. pgbench, both servers and three nodes of one worker **shared four cores**, with priority, on a machine whose load was 90 to 300.
Like runs differ by up to 1.8 times, so only large differences mean anything. A backlog's time includes `RESUME`, signing in, and a query that polls for its end.

| Scale 30 | The first version | With the changes below (d4ff5460, no nap) |
| --- | --- | --- |
| Snapshot; `COPY`, s | 1.30, 1.42; 1.61, 1.50 | 2.01, 1.58, 1.27; 1.06, 1.31, 1.26 |
| Lag at 6,100 tps: median, p99, ms | 60, 145 | 62, 117 |
| 100,000 transactions: ours; the subscriber; only receiving, s | 1.87, 3.06; 3.49, 2.94; 1.89, 2.46 | 1.93, 2.92, 3.09; 4.86, 3.90, 4.99; 1.86, 2.15, 2.10 |
| One update of 500,000 rows, the same | 4.17, 4.98; 5.59, 5.12; 4.01, 3.22 | 4.35, 3.80, 4.06; 5.44, 5.84, 5.29; 3.39, 3.00, 3.56 |

Lag is met, and the snapshot by its median. At scale 10 that took 0.62 to 0.73 s, which is 1.2 to 1.7 times `COPY`. **The backlog's aim is missed:** by medians, 1.3 to 1.7 times as fast as the subscriber, in 1.2 to 1.4 times the time of a client that only receives.

## The backlog

The limit is the upstream's one sending process: a client that throws the changes away needs two thirds of our time or more. A profile of the nodes was flat. The source's own threads had 30%, and the rest was ticks, replication and the polling query.

| Tried | Result |
| --- | --- |
| **A reader that naps for 1 ms** when its socket is empty, on a thread of its own (d4ff5460). PostgreSQL sends each change alone, and we guessed that waking us for each was the gap. | In a debug build it looked like a gain: 3.3 and 3.5 s, against 3.7 and 5.9. In a release build there was none: 2.5, 3.2 and 3.5 s against 2.0, 3.4 and 3.1, and 4.3 to 6.0 s for the large update against 3.4 to 3.9. Removed. |
| **Writing one staged part while the next is received** | The large update went from 1.04 and 1.55 times the receiver's time to 0.97, 1.07 and 1.13 at scale 10, and 1.14 to 1.28 at scale 30. That is within the noise. Kept, since otherwise the upstream waits for a tick at each part. |

Not tried: binary values, and protocol 2, which sends a large transaction before it commits. The library speaks only protocol 1. A larger `logical_decoding_work_mem` would keep the upstream from spilling, but that memory is the user's to give.

## What a review before each write costs

The upstream's catalog was at first compared once a second. For that second, a table that was rewritten or taken out of the publication could be read beside later commits to the others, which is a wrong answer. Now no position is written
before a comparison that began after it. The query is prepared once, and is followed by a rest of four times its length, so with many tables lag grows and the upstream's load does not. In a backlog one comparison covers all. With five tables the lag did not change. Many were not measured.

One gap remains, and has not been seen: a commit is in the log a moment before other sessions see it, or longer if it waits for a synchronous standby. DDL in that state is found by a later comparison.
