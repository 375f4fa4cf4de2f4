# How do rows expire?

A merge can't simply drop old rows, since views need the retractions. So something must find them and write ordinary updates. Between the
finding and the writing, another may delete a row, which would then turn negative, or renew it, and a delete by key would then lose a live row.

| Option | |
| --- | --- |
| A `DELETE` on a timer | It locks the table for its whole scan, and fails once its rows don't fit in one node's memory. Not built. |
| Each owner sweeps its own shards within a tick | It needs no lock and scales with the cluster. But it is new state in every worker, across hot keys' moves and takeovers. Not built. |
| **One node scans with no lock, and locks only to write each part** | It uses reads, locks and writes as they are, so failures need nothing new. |

Under the lock it reads the net changes since the scan's time, and retracts only what is still there. Its own retractions are among those
changes, so the time that they count from moves on with each part. Otherwise the cost would be quadratic.

One row whose `expires_at` overflows would fail every scan, and nothing would expire. Such a row is refused when it is written.

## Measured

The test build, on 32 cores that had several times as much other work. Three nodes of two workers had a table of three columns and a view
of it. All rows fell due at once, and the times include the wait for the next sweep. Another producer wrote single rows to the table throughout.

| | All gone after | Its longest wait |
| --- | --- | --- |
| 1 million rows expire | 4.2 s | 0.24 s |
| 10 million | 12.6 s | 0.31 s |
| 10 million, with a primary key | 11.4 s | 0.28 s |
| 10 million are deleted in parts | 7.7 s | 0.28 s |

So a table's rows go at about a million a second, however large the cluster is. A table that keeps gaining them faster needs the second option.

## Large deletions

The same sweep serves `DELETE` and `TRUNCATE` at any size. But a statement is promised to take effect at one time, so a session must ask for
that, with `delete_in_parts`. To do it at one time, owners would have to stage the retractions on disk and copy them, and views take them in,
before the tick that shows them. That was not built. The setting has since given way to [staged writes](530-how-does-a-write-larger-than-memory-take-effect-at-one-time.md).
