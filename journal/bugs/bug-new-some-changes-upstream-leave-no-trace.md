# Some changes upstream leave a source no trace

**Found by:** the model that [turned the source's rule round](bug-new-a-source-took-unknown-ddl-for-harmless.md), by asking of each harmless change what else would look like it.

**Showed as:** Three wrong answers.

1. A `regclass`, or another value that prints an object's name, keeps the old name after a rename.
2. Between two looks, a label is added, and a transaction renames it and gives its name to another. If all its uses were by transactions that began while that one was open, those rows get the other label.
3. Between two looks, a partition that has rows is attached to a published root, and detached with none of them changed. Commits from that while show without its rows. The table is right again afterwards.

**Cause:** The log has names and not ids, and it leaves out a transaction that has only DDL, so we don't learn when that committed. In the third case no row of the catalog that belongs to the root changes.

**Fix:** None. These were weighed, and not built.

1. A digest of all names would reload at every `CREATE` or `DROP` in the database, and a long snapshot would never end. Asking which objects the column names means scanning the table, under a lock, at each look.
2. Reloading whenever the log uses one of two labels that were found together would be exact. But that is what an ordinary migration does, and added labels are promised to cost no reload. We compare transactions' ids instead, which gives the order in which they began.
3. We know of no trace. The log announces the root again, but it does so after each `ANALYZE` too.

**Test:** `tests/known_bugs/test_postgres_source_traces.py`, expected to fail.

**Cost:** `ALTER SOURCE ... RELOAD` mends the first two.
