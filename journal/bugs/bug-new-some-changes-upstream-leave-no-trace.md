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

For the others there is one trace: the server counts the rows that are updated and deleted in each table of its catalog. Those counters are the whole database's, so each counts only where it can matter.

2. A rename of any label, when our enum has gained one. Reloading at every use of two new labels would be exact, but an ordinary migration does that.
3. A loss of any partition, when a source with a root starts again. A running source looks every second, and would otherwise reload for other tables' daily drops.
4. A loss of any publication's entry, for a table with a filter or a partition that is published alone.

With the counters alone, seed 705 still failed on one of two versions, since they came a second late. So a lifted filter is also seen directly: from each announcement of a table in the log to a later look, its rows are sent back for the server to judge. That needs a snapshot by this release, and the filter's columns to be published.

**Still open:** The counters can be 10 s late. A crash resets them, a standby has none, and `track_counts` turns them off. The third case is also missed within one second of a running source.
Without them we know of no trace. The log announces the table again, but it does so after each `ANALYZE` too.

**Test:** `test_an_entry_of_the_publication_may_come_and_go_unseen` in `tests/test_postgres_source_ddl.py`, and the five after it. What is open is in `tests/known_bugs/test_postgres_source_traces.py`.

**Cost:** Some reloads for changes to other tables. While a source catches up, a filter's columns travel back, which was not timed. A table with a `regclass` can be followed only if the publication leaves that column out.
