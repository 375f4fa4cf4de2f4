# A connection was answered by an old catalog

**Showed as:** On a node that was cut off, a user who had been granted a right elsewhere got "permission denied", and `SELECT current_user, to_regclass('t')`
gave NULL for a table that existed. A node that was only a moment behind could do the same.

**Cause:** Three places went by the catalog that the node had at hand. A change checked its rights before it asked the cluster. A query without a table counted
as being about the connection if its first function was, whatever followed. And a name that starts with `pg_` was taken for one of PostgreSQL's tables before the
cluster was asked whether a user had made it.

**Fix:** A change is denied only by a confirmed catalog. A query is about the catalog if any of its functions is. Its subject is decided again once the catalog is confirmed.

The console, `/status` and queries of the `system` schema still go by the catalog at hand, since they are for when the cluster is down.

**Test:** `tests/failures/test_stale_answers.py`, `test_a_connection_is_not_answered_by_an_old_catalog`.

**Cost:** A denial, or such a query, costs a read index, and gets SQLSTATE 57P03 while the cluster is down.
