# Some changes upstream leave a source no trace

**Found by:** the model that [turned the source's rule round](bug-new-a-source-took-unknown-ddl-for-harmless.md), by asking of each harmless change what else would look like it.

**Showed as:** Four wrong answers. The seeded tester of upstream DDL found the last, at seed 705, and so did a model that tested connectors from outside.

1. A `regclass`, or another value that prints an object's name, kept the old name after a rename.
2. Between two looks, a label is added, and a transaction renames it and gives its name to another. If all its uses were by transactions that began while that one was open, those rows got the other label.
3. Between two looks, a partition that has rows is attached to a published root, and detached with none of them changed. Commits from that while showed without its rows.
4. Between two looks, a schema or a root is added to the publication and dropped again. Meanwhile a table's filter was lifted, or a partition's changes were left out.

**Cause:** The log has names and not ids, and it leaves out a transaction that has only DDL, so we don't learn when that committed. In the last two cases no row of the catalog that belongs to the table changes.

**Fix:** A table with a column that names objects is stopped. A digest of all names would reload at every `CREATE` or `DROP`, and asking which objects the column names means scanning the table at each look.
Only `regconfig` and `regdictionary` get a digest, as their catalogs hardly change. `deltrie_sinks` has a `regclass`, and is no longer followed.

For the others we first took the server's statistics, which count the updated and deleted rows in each table of its catalog. They can be 10 s late, a crash resets them, and a standby has none.
They also count for the whole database, which [cost needless snapshots](bug-new-a-running-source-reloads-for-two-harmless-migrations.md). Waiting for them proves nothing, since a busy session can hold its counts back for as long as it likes.

We had guessed that there was no other trace. But our own slot makes PostgreSQL keep the catalog's dead rows until we have passed them, through vacuums and crashes, and on a standby. No query can read one, but any user can detect it:

2. `currtid2` leads from an old version of a row to its newest. Trying every place in `pg_enum` shows exactly which new labels have had another name.
3. `EXPLAIN ANALYZE` of a bitmap scan gives the entries that it met in the index, and the rows that were alive. The difference counts the dead rows of one root in `pg_inherits`, and the source reloads when that grows.
4. The same count, of the publication's entries. It also covers a case that the statistics had not been asked about: a partition that gets an entry of its own, with a filter, for a while.

A row that is being inserted looks dead too. An `ATTACH` may take hours, so the row of one that holds its locks is left out. A snapshot is begun again if the count has grown, since it can't tell whether that was before its own moment.

A lifted filter is also seen directly: from each announcement of a table in the log to a later look, its rows are sent back for the server to judge.

A count was not enough: an older dead row that goes hides a new one. A model that made such changes in a loop, among faults, saw 6 of 179 missed. We let older rows excuse nothing after a reconnection, but a running source can't be so strict, or one dropped partition would have it reload again and again.

We had also guessed that dead rows can't be told apart. They can, by counting ranges of another index until each has one key: the partition's id, or the entry's. That does not say whose a row is, so `dead_rows/tally.rs` keeps accounts:

- While some dead rows are ours, every new key must be matched by one more in the count of other tables' rows. Otherwise the source reloads.
- A partition that is attached again has the same key. So its rows count as new if its first column's `xmin` has changed. We first took that of `pg_class`, and a model that attacked it got a snapshot for a grant.
- None of this matters if the roots were left alone, as when a detached partition is dropped. PostgreSQL tells us that: a prepared statement which names them is parsed again after any change to one, and its `'now'` then has another value.

This holds however long ago the last look was, so the statistics and the rule for reconnections are gone. Two other ways were only reasoned through. Watching the slots' horizon does not say when an older row goes, on a standby or where an index shares one entry among rows. And a plan can't be relied on to combine both indexes of so small a table.

The accounts could balance by chance, if a crash brings back just as many of others' old index entries as we have new rows, while as many of our older ones go. We have not made that happen.

**Test:** `tests/connectors/test_postgres_source_traces.py`, which runs without statistics.

**Cost:** With partitions or filters, each look takes up to five more round trips, and four more while a partition's dead row is there. Finding new keys takes about 17, and they are saved in our catalog. While a source catches up, a filter's columns travel back. That was not timed.
A source may reload for nothing if others' rows both come and go between two looks, or if a detached partition is dropped while a root is altered or the source is away.
Beside a dead row of ours, and up to 50 other partitions created or dropped a second, that model saw the worst lag go from 0.2 s to 2.4 s in one run.
A table with a `regclass` can be followed only if the publication leaves that column out.
