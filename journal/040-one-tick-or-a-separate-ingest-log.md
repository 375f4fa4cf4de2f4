# One tick, or a separate ingest log?

## The problem

A write must be saved on several machines, and every view must reflect it within two seconds. Comparable engines do
these in turn: a replicated log acknowledges the write, and the engine reads the log later. We could do the same, or
make saving and computing one step with one commit.

## The options

Only the tick was built. What is said of the ingest log is argument, but for one figure.

| | Ingest log in front | One tick |
| --- | --- | --- |
| Frontiers | Three: saved, complete, visible | One |
| An acknowledgement waits for | one replicated sync | the round, a sync on each copy, and one log record |
| Each update is synced | in the log, and again in the tables' state | once on each copy, after consolidation |
| Under overload | a backlog grows behind the acknowledgements | producers are slowed |
| Recovery | replays the log, and must cut times as before | discards what is uncommitted |
| Duplicates, transactions, the catalog | need a protocol between the log and the engine | commit with the tick |
| One node stalls | acknowledgements go on, and views wait | acknowledgements wait too |

The log's advantage is latency, so we measured what the tick gives up. Three nodes ran on loopback and one virtual disk,
on a 32-core machine shared with builds (load average about 70 for the last row).

| | Median | p99 | Command, commit |
| --- | --- | --- | --- |
| One replicated sync, which is the least that an ingest log could take | 0.85 ms | | journal 052 |
| An empty tick, from asking to commit (200 ticks, test build) | 1.4 ms | 2.3 ms | `cargo test -p control --test cluster -- --nocapture`, 1675aae |
| `INSERT` from psycopg, three runs of 500 | 5.1, 4.6, 3.9 ms | 29, 29, 17 ms | `deltrie up --nodes 3 --workers 1`, caf7274 |

## The choice

The tick. On an idle cluster it costs a few milliseconds more than a log would, and the time that it acknowledges can
be read at once. Its real costs are two. Under load an acknowledgement waits for a whole tick, which is tens to hundreds
of milliseconds (journal 041), so producers must keep several batches in flight. And any one node can stop all
acknowledgements until it is evicted, which makes detection part of the main job (journal 042).
