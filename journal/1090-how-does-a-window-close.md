# How does a window close?

## The problem

A count by five minutes either kept every event for ever, or changed as they expired: in a sink, a finished window went 100, 101, 91, 39, and was then deleted.
Only tables are durable, and a view is rebuilt from them. So once events go, the closed windows must be a table, and something must promise that no more events come for them.

The first sketch had a watermark that rides in the votes and the ledger, a view that is `closed ∪ query(open windows)` under the clock's schedule, and sweeps under locks, in about 1,800 lines. Little of that was built.

## Where is the watermark?

| | |
| --- | --- |
| In votes and the ledger | Not built. It changes the tick's messages for everyone, and a dump still needs it in some form. |
| In a table | Dumps and backups would carry it with no work. But admission can't read a table, and a copy in each node is wrong just after a restore. |
| As a source's position | It commits with its rows, is fenced, and waits for a restore. It fails on the same point. |
| **In the catalog** | Admission has the catalog of its tick, and no later tick is open while that changes. A write can be attached to a change, so a window's rows and "closed through" commit together. |

The tick's path gains one test of an `Option` for each part of a write. The price is a change to the catalog for each step, and any other change that is being planned then starts over.
So a watermark that closes nothing commits only every 5 s. Windows of a second, on many tables, could starve a `CREATE` that plans for longer. That was not measured.

A backup wanted the same catalog before and after its checkpoint, which a live stream would seldom allow. Each node now remembers the last 256 steps with their ticks, and a backup or a dump asks for those of its time.

## Who computes a window?

| | |
| --- | --- |
| An incremental view of the open windows, which is copied when one closes | Not built. It keeps state for every open group, and does the work again as events expire. Worse, a half-expired window of a `HOP` can make `sum(x) / count(y)` fail, which would stop the copying for good. |
| **A one-off query when the window closes** | No state but the events, so `min`, `max` and rankings keep nothing. Only a window that really fails can fail. Every aggregate and join works. |

The binder proves that no operator mixes windows, and puts the filter on the windows just where they are made. One query then closes any number of them.
The cost is that a close scans all the events that are left, and ends on one node.

`benchmarks.event_time`: an hour of 200,000 scans a minute, at 500 depots by Zipf's law, with a count, a sum and two extremes for each minute, and a delay of two minutes. DuckDB checks it.
It was replayed in 42 s on a development build with three nodes on eight cores. The runs alternated.

| Watermark | Most MB in the first ten minutes | In the last ten | At the end | CPU µs a scan | Seconds from a minute's last batch to its answer: median, most |
| --- | --- | --- | --- | --- | --- |
| Yes | 32 | 29 | 19 | 2.72 | 0.08, 0.32 |
| No | 33 | 193 | 193 | 2.13 | 0.02, 0.03 |
| Yes | 31 | 29 | 19 | 2.67 | 0.06, 0.36 |
| No | 35 | 203 | 194 | 2.02 | 0.01, 0.02 |

The extra CPU includes that of the benchmark's polling. We did not find out how the rest divides between the close and the retractions. To drop expired rows in merges, with no retractions, is not built.

**`HOP`.** The first version made all of each row's windows and kept the one that was closing. Over a row's life that is the square of the slides. It now joins with the starts that are closing. With 30 slides and 20,000 scans a minute, the first took 35 µs a scan, and 0.72 s to show
a window, beside 38 µs and 0.12 s with no watermark.
One after the other on a few busy cores, the first took 57 µs and 1.5 s, and the second 16 µs and 0.38 s. Those are single runs.

## Expiry without a lock

The ordinary sweep locks a table for each part, since a writer may have retracted a row meanwhile. Before the watermark nobody but a sweep changes a row.
So a part commits with a counter in the catalog, which keeps two sweeps from both taking it, and no writer waits.
The same step records the last time that has expired. Without that, a view that is created later would give a first window with half its events.

## Wild times

We first meant to cap the watermark by the clock. But one row of the year 9999 then pins it to the clock, and closes every window of a history that is being replayed.
Such a row now does not count until the clock reaches it. A wrong time in the past can't be told from a pause in the stream, and does count. The rows that it makes late are kept.

A Kafka source that reads a backlog has the same trouble: its fastest partition would make the others late. So a time counts only once the source's lag shows that all partitions
have been read up to when it was seen. That needed nothing new from the source.

## What went wrong, or would have

- A staged write's early parts are judged by one watermark, and published later. So the watermark stands still while the table is claimed, and the claim takes the table of late rows along.
- A restore would have made its own rows late, and let the first view expire events before the second existed. Nothing moves while one is under way.
- A view's owner owns its table of closed windows, and so could have gone on reading after a `REVOKE`. Each close checks the owner's rights. And `SELECT` alone would have let anyone make events expire.
- A `TIMESTAMP` column lost its creator's zone, because the column became `NOT NULL` only after the zone was chosen. In Tokyo no window closed. A test found it.
- Rows that were written to a table of late rows in the transaction that created it were lost, since a commit fills only the table that a statement names. A trial by hand found it, and such a write is now refused.
- `pg_dump` creates views before it copies rows, and reads the catalog at another time than the rows, so no design made it safe cheaply. Its `CREATE` of such a view is refused.
