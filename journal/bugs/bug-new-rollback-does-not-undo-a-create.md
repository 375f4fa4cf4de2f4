# ROLLBACK did not undo a CREATE

**Showed as:** After `BEGIN; CREATE TABLE t (…); ROLLBACK`, the table was there. So it was after `ROLLBACK TO`, a failed
transaction, a lost connection, or an error later in the same message. Views, indexes, users, grants and `DROP PRODUCER`
stayed too, and a `CREATE` committed the writes that were sent before it.

**Cause:** A change to the catalog took effect at once, unless it was a `DROP` or followed one
([58a](bug-058a-rollback-did-not-bring-back-a-dropped-table.md)).

**Fix:** Every change to the catalog waits for its commit, as those did (`sql::Deferred`). So nothing is ever undone, and no
other session can have written to what a rollback discards. A materialized view that waits is read as its query. `DROP PRODUCER`
is refused after `BEGIN`.

**Test:** `tests/schemas/test_creates.py`, `test_a_transaction_that_does_not_commit_leaves_nothing` and those after it.

**Cost:** A program that creates in a transaction and never commits now keeps nothing, as in PostgreSQL, and producers and
subscribers find a new table only after the commit. Until then each read of a new view costs what its query does. The view is
built at the commit, so if the transaction does more than create views and indexes, a view whose build is cancelled or fails stays
until it is dropped. Of two
transactions that create one name, the second fails with 40001, even under `IF NOT EXISTS` if it writes rows. All the writes of a message count
towards one limit of 1 GiB, though a `CREATE` stands between them.
All the views of one commit are set up at once, so [their number is limited](bug-new-a-commit-of-many-views-held-up-all-writers.md).
