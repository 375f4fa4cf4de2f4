# What is read while a source stands still?

## The problem

A new partition upstream made a source take a new snapshot, which waited for an unrelated open transaction. Its tables stayed readable at their old commit, and `now()` ran on. A view of overdue trips
listed a trip that had arrived in time. A join with any other table has the same fault, and so has expiry: a sweep removes a row whose end the upstream has put off.

## The options

| | Why not |
| --- | --- |
| Fail every read of the source's tables | By themselves they are right: they equal the upstream at one commit. A reload may take hours. |
| Have such reads wait | The wait may depend on the reader's own open transaction upstream, and a subscriber is owed a time each second. |
| Answer at the last time before the snapshot | It needs all history since then, and a reader would not see its own writes. |
| Stop the clock of such views | Times and `now()` are one thing in the dataflow, and it would not mend joins. |
| **Refuse those times, for what reads both** | Chosen |

None of the others was built.

## The choice

The catalog's entry of a source lists its *standstills*. Each end is the tick that committed the change, so no reader has been given a time that later turns out to be in one. The list outlasts the
standstill, since a sink or a subscriber that resumes, and `AS OF`, come to those times afterwards.

A subscription passes over them as it passes to a view's next version: by the difference of two contents. So a Kafka sink goes on by itself. One time before which all is unreadable, as a table has for its first snapshot, was
the first design. It would have left every such sink stuck after every reload, until someone let it merge.

A standstill does not end with the snapshot, which is as old as it took to copy. The source catches up in rounds, each to where the log ended when it began, until one takes a second, or no less than the last. A
fixed limit on the lag would never be met by a source with very many tables.

## A new partition needs no snapshot

Refusing is a poor answer to a nightly `CREATE TABLE ... PARTITION OF`. All rows of such a partition are in the log, unlike those of one that is attached. The two leave the same row in `pg_inherits`, even with the same
transaction. But one command makes the rows of all columns in `pg_attribute`, and `ATTACH` and `DETACH` replace all but the system's. So equal `xmin` and `cmin` prove a birth.

That is not enough: `TRUNCATE` in the creating transaction keeps the file, and the log has the insertions without it. So a change to a partition from the transaction that created it still costs a snapshot.

## The cost

Such queries fail during a reload, and subscribers must resume. `CREATE SOURCE` and `RELOAD` return only after catching up. A source that is paused, or can't connect, is only late, as any source is by some
amount, and nothing is refused.

## An independent check, by a model

Two faults were found and mended.

- **The proof of a birth was wrong.** The log lacks `cmin`, so after a crash, and on a standby, it is 0 in every replayed row. A table that was made, filled and attached in one transaction then passed for born, and its rows
  were lost. See [905](905-when-does-the-catalog-prove-a-partitions-birth.md).
- **A view that was replaced during a standstill** by one that reads the source gave its subscriber that one time, with the false alert.

These held:

- Two sources, on PostgreSQL 15 and 18, with overlapping reloads under a view that joins them, while the first one's node was killed, was paused, and all three nodes restarted. Every node refused the view until both had caught up.
  A sink, whose table had a check for the false rows, never wrote one. Nor did a subscriber that resumed from before the kill and the pause get one.
- 20 histories on each of 15 and 18, made while the source was paused, of `PARTITION OF` beside `DROP`, `DETACH` (concurrently too), `ATTACH`, `TRUNCATE`, `SET UNLOGGED`, rows in the same transaction, new columns,
  subpartitions, an altered publication, and `VACUUM FULL` of the catalog. All ended equal to the upstream, 18 by a reload.
