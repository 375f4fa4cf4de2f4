# A commit succeeded with part of its writes

**Showed as:** A transaction wrote two tables, another session made one of them again, and after any `CREATE` the commit
applied only the other write.

**Cause:** After a change to the catalog, a transaction forgot its writes to every table that was gone, whoever had
dropped it.

**Fix:** It leaves out only the writes to tables that it drops itself. Any other missing table fails the commit.

**Test:** `tests/schemas/test_drops.py`, `test_a_commit_fails_whole_if_another_has_dropped_a_table_that_it_writes`.
