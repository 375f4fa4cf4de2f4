# What broke event time?

Event time ([1090](1090-how-does-a-window-close.md)) was checked on real processes by someone who had not written it, mostly where it meets another feature.

## What was wrong

| Seen | Cause | Rule now |
| --- | --- | --- |
| `BEGIN; INSERT` a late row `; ALTER TABLE scans_late ADD COLUMN ...; COMMIT` succeeded, and the row was in neither table. | Admission sent it to the table that the same commit replaced, whose successor was filled already. | The commit is refused. |
| After `CREATE OR REPLACE` from five minutes to ten, a scan of minute 6 expired and no window had counted it. | The view kept "closed through 00:05", and the window from 00:00 had lost an event. | A view keeps its windows and its table, also when a plain view below it is replaced. |
| A closing view that joined another on `window_end` saved NULL for every window. | Both close from one reading, in which neither has the window. | It can't read a materialized view that is made from events. |
| `HOP` over `HOP` of one size gave other counts than the plain query. | The proof did not look below the outer windows, and the filter cut the inner ones too. | Refused. |
| `ALTER TABLE counts_closed ALTER count TYPE BIGINT USING count + 1` changed closed windows. | Only writes were refused. | So is a rewrite of the view's columns. |
| A first close of 6 million events in 197 windows, with `count(DISTINCT)` and a median, failed for memory on a node of 512 MiB, and did so at each try. | One query took all the windows that were due. | After a failure it takes half as many. Only one window's failure counts. |
| A transaction that held any lock and wrote a late row failed with 55P03 while another had locked `scans_late`. | It queued for `scans` alone. | It queues for both. |
| `TUMBLE(...) ASOF JOIN tariffs` was refused for "a set operation". | The proof saw the union and the running maximum that the join is made of. | The proof sees a plain join, if the right side has no events. |

For the first, we could have refused every rewrite of `scans_late` in a transaction, as for `scans`. But a migration that creates the table and gives the late rows an `expires_at` is one.
To route the rows to the successor, admission would need the catalog after its tick.

The halving starts from the year 1, so some 28 queries may find no event first. That is paid only after a failure, and needs no search for the first event.
The 197 windows then closed within 24 s. A join of those windows with themselves had neither closed nor failed when the trial ended, at least 12 s after its turn came.

## What held

- Four kills among three nodes, while a producer sent each batch twice: a Kafka sink, a resumed subscriber and a view on the view each had 54 windows once, and 380 late rows were there once.
- Fourteen queries, with subqueries, set operations, functions and recursion beside the windows, equalled the plain query over all rows.
- Pauses, replaced functions, changes to a Kafka source's table, 17 types of column, and restores that were killed and run again.
- Three tables with windows of a second did not starve a `CREATE` of 60 joins (0.8 s), rewrites, a dump or a backup. That was on one node.

We expected windows of a day to go missing when New York's clocks change, and `SET (expires_at)` to leave a view with only its winners. Neither did.

## What is left

Events that have filled a disk stay. Their windows' rows are refused like any write, and nobody may delete them. A close could be let past that limit, but its size has no bound.
