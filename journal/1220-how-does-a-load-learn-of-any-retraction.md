# How does a load learn of any retraction?

## The problem

[A record of truncations](920-how-does-a-load-learn-that-its-table-was-emptied.md) left out `DELETE ... WHERE`, "since its user has chosen rows". But that is just how a user clears away
half a load. The next run then [reported success without those rows](bugs/bug-new-a-load-went-on-after-its-rows-were-deleted.md).

## The options

These were settled by argument, and only the last was built.

| Option | What goes wrong |
| --- | --- |
| Write that record before every statement that retracts | Each `UPDATE` pays a read. Writers by key hold no table's lock, and would end each other's claims. Producers are not seen. |
| Compare the table with the file's first rows | It reads the whole table, in memory that grows with the file. Retractions, upserts and `ALTER`s each need a rule. |
| Keep the last retraction's time in memory | A restart forgets it, and restarts are what interrupts loads. |
| Count retractions from every table | Each write by key touches a second shard, and each dropped table leaves a row. |
| **Count them for the tables that have been loaded** | One entry in the catalog. |

## The choice

All writes pass admission, which already adds producers' records to their tick. For a write with a negative count it adds one more row, always the same, so that row's
count is the counter. No writer reads it, and it commits with the write. A staged write counts when it is published, so one that is rolled back does not. Expiry does not count,
and each load has a row of its own, so that a file of changes can go on.

The first test found a way past admission: in `ALTER ...; DELETE ...`, the transaction writes the new version whole, and the row is only missing. So a transaction that
replaces a table counts as a retraction. A lone `ALTER` does not.

A table is counted from its first load of more than one batch. The load stores the count before that batch, and a later run compares.

The rule is coarse: an `UPDATE` of unrelated rows stops a load from going on. Without a way out, such a load could be neither finished nor undone. So `--keep-deletions` lets the user say that the deletions were meant.

## The cost

Each write's counts are searched once for a negative one. In a counted table, a write that retracts adds one update to its tick.

The median of 1,500 deletes by key, alternating between two tables of one three-node cluster, in three runs. It was a development build on three cores of a busy machine, with its data in memory,
so a sync cost nothing. On disks, a node that has no copy of the row may now have to sync too.

| Table | ms |
| --- | --- |
| Never loaded | 5.44, 4.92, 5.55 |
| Counted | 5.58, 5.05, 5.64 |
