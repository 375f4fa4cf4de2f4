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

A row that is being inserted looks dead too. An `ATTACH` may take hours, so a running source leaves that count alone while one holds its locks. A snapshot is begun again if the count has grown, since it can't tell whether that was before its own moment. It counts again before it moves the slot, which frees the older rows.

A lifted filter is also seen directly: from each announcement of a table in the log to a later look, its rows are sent back for the server to judge.

**Still open:** Dead rows can be counted, but not told apart. An older one that goes hides a new one. So after any reconnection older ones excuse nothing.
We first made an exception if the statistics had not moved, and a model that attacked it hid an entry behind late ones. It now holds only for partitions. Those are dropped daily, and a missed one is wrong only at the times that it was attached.
A running source can't be so strict, or one dropped partition would have it reload again and again. It misses a partition or an entry that comes and goes between the very two looks between which an older one's row is cleaned up.
That is less rare if such changes follow each other within seconds. A model that made them in a loop, among faults, saw 6 of 179 missed. With the snapshot's second count and no trust in statistics for entries, 200 s of that loop still missed one, while the nodes were frozen. We did not isolate its cause.
It also learns late of a partition that comes and goes between two looks while another `ATTACH` is open.

**Test:** `tests/test_postgres_source_traces.py`, which runs without statistics. What is open is in `tests/known_bugs/test_hidden_traces.py`.

**Cost:** With partitions or filters, each look takes up to five more round trips. While a source catches up, a filter's columns travel back. Neither was timed. A source that connects again beside such dead rows may reload for nothing, and on a standby always does.
A table with a `regclass` can be followed only if the publication leaves that column out.
