# How is one table copied while the others go on?

## The problem

Whatever a source could not prove harmless cost a snapshot of the whole publication. That snapshot came from a new slot, which waits for every open transaction upstream. So one rewritten table, or one attached partition,
had all tables stand still for as long as an unrelated batch job ran, and then for as long as all of them took to copy.

## The snapshot

| | |
| --- | --- |
| A new slot for the one table | It gives a place in the log, but waits for the open transactions. Kept for the cases below. |
| Chunks between watermarks | It writes to the upstream, and needs a key ([481](481-how-does-a-snapshot-meet-the-log.md)). |
| **An ordinary snapshot, and the ids of the transactions that it sees** | Chosen. The log names each transaction, so those are left out for that table. |

What such a snapshot sees is no prefix of the log, but two transactions that touch one row are in the same order in both. All that committed before the source's position is in it, since no position is written before its
transactions can be seen. The table is published only at a position after all that the snapshot saw.

It is wrong in two cases, which take a slot. `ALTER PUBLICATION` takes no lock that a writer waits for, so a transaction may have written to a table before that was published, and commit after the snapshot: neither has
those rows. And a standby's `pg_current_snapshot()` does not list the running transactions.

## The changes of the meantime

| | |
| --- | --- |
| Keep them in memory, or in a file | The first is unbounded. The second is one more format, and must survive the stream's restarts in the middle of a transaction. |
| Write them beside the copy | Right without a key. With one, the copy must not replace a newer row, and a large value that an update leaves out may not be there yet. |
| Hold the slot back, and read the log again at the end | Very little code, but all tables wait for as long as that takes, which grows with the copy. |
| **That, but a long job first reads through a copy of the slot** | Chosen. Copying a slot waits for no transaction. The stream reads again only the last round. |

Only the last two were built, and the third is what happens if no slot is free. The job's reader is the stream itself, without a position. There is no handshake: the job says which place it has reached, the slot has been
held at or before that, and the stream starts there with the other tables leaving out what they have.

## What lasts

One mark in the catalog: the table is *unsettled*, and perhaps *behind*. It commits before any position that the table would miss. All else is staged, so after any failure the next task copies the marked tables. That throws
away a long rebuild, and buys having no state to recover. A table that is behind has [standstills](840-what-is-read-while-a-source-stands-still.md) of its own.

A rebuild from our own rows is a job too, since a large one held up every table. But `ADD COLUMN` is the commonest migration, and would then have made joins fail that used to be merely late. So a table that only gains
columns stays with the stream meanwhile, and takes its rows without them.

The stream first waits 0.75 s, so that a small table never stands still. We thought of going by the table's size, which would be repeatable. But a small table may be beneath a join with a huge one.

## What failed

**A table came back empty.** A copy that met a `NaN` stopped its table at once, and was published a moment later. `ADD TABLE` in between revived the table, and that publication then cleared the new mark. A table now stops in
the commit that publishes its copy. The test of `ADD TABLE` found it.

**Two of some 550 random histories failed.** Two tables swapped names while one was being copied, and the other kept the `public_` name that it had to take meanwhile. And a table that was dropped upstream before its first
copy stopped, where it should have gone.

## Measured

`python -m benchmarks.migrations`: one run of a development build, with three nodes and PostgreSQL 18 on eight cores. The migrated table has a million rows, a view and an index, and takes up to 5,000 updates a second.
Another transaction stays open for 30 s at a time. The lag is that of another table, until a subscriber has its row.

| Migration | Worst lag |
| --- | --- |
| None | 0.06 s |
| `ADD COLUMN` | 0.65 s |
| A longer `varchar` | 0.16 s |
| `RENAME COLUMN` | 0.18 s |
| `DROP COLUMN` | 0.68 s |
| `int` to `bigint` | **4.57 s** |
| `RENAME TO`, just after that | 1.93 s |
| `PARTITION OF` | 0.07 s |
| `ATTACH PARTITION`, just after that | 1.60 s |

**`int` to `bigint` misses the 2 s.** We had guessed that opening the log again costs little. But PostgreSQL then decodes from the start of the oldest open transaction, and that stretch now held the rewrite of a million rows.
That would explain why a renamed table cost ten times as much as a renamed column. The stream opens the log once when a job begins, and again when it ends, so it pays twice. This cause is inferred, and was not profiled.

The remedy is not built: keep the stream open when tables leave it, and have the job's own reader stop exactly at the stream's position.
