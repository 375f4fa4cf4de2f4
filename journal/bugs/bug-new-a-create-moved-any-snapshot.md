# A CREATE moved any snapshot

**Found by:** a model that read the code of transactions. Another confirmed it beside PostgreSQL.

**Showed as:** Under `REPEATABLE READ`, a read after `CREATE TABLE` showed a row that was committed after the transaction's first read.

**Cause:** Every change to the catalog moved the snapshot on, if nothing that was read had changed. Only two kinds need that: a migration, which should copy all the rows of a table that it has locked, and a change that was worked out on other definitions than the snapshot has.

**Fix:** Only those two move it, and the manual says so. A session's temporary schema is always later than the snapshot in which it is first needed, so it is added to that snapshot's catalog.

Our first try kept the snapshot whenever the change could be made in its catalog. A model that attacked it had `CREATE TABLE ... AS` take its columns from the latest catalog and its rows from the older, so that values landed in the wrong columns. So now any other definition moves the snapshot, even one that has no bearing. The same mix-up had always been possible where the snapshot can't move, and now gets SQLSTATE 40001.

The same reader noted that `ROLLBACK TO SAVEPOINT` frees no lock, as it does in PostgreSQL. That is so, but the manual promises locks until the commit. It now also says this.

**Test:** `test_a_create_does_not_move_the_snapshot` and the next three in `tests/transactions/test_isolation.py`.

**Cost:** As in PostgreSQL, a copy of a table that is not locked lacks the rows since the snapshot. A `TRUNCATE` or a `SERIALIZABLE` commit after a `CREATE` can get SQLSTATE 40001, as it would without that.
