# A CREATE moved any snapshot

**Found by:** a model that read the code of transactions. Another confirmed it beside PostgreSQL.

**Showed as:** Under `REPEATABLE READ`, a read after `CREATE TABLE` showed a row that was committed after the transaction's first read.

**Cause:** Every change to the catalog moved the snapshot on, if nothing that was read had changed. Only two kinds need that: a migration, which should copy all the rows of a table that it has locked, and a change that builds on something later than the snapshot.

**Fix:** Only those two move it, and the manual says so. A session's temporary schema is always later than the snapshot in which it is first needed, so it is added to that snapshot's catalog.

Our first try asked only whether the changes could be made in the snapshot's catalog. `CREATE TABLE ... AS` of a later table then failed, though it had worked. Its query is now asked too, as is an `IF NOT EXISTS` that was skipped.

The same reader noted that `ROLLBACK TO SAVEPOINT` frees no lock, as it does in PostgreSQL. That is so, but the manual promises locks until the commit. It now also says this.

**Test:** `test_a_create_does_not_move_the_snapshot` and the next two in `tests/test_isolation.py`.

**Cost:** As in PostgreSQL, a copy of a table that is not locked lacks the rows since the snapshot. A `TRUNCATE` or a `SERIALIZABLE` commit after a `CREATE` can get SQLSTATE 40001, as it would without that.
