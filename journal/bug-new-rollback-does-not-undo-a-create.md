# ROLLBACK does not undo a CREATE

**Showed as:** After `BEGIN; CREATE TABLE t (…); ROLLBACK`, the table is there.

**Cause:** A `CREATE` changes the catalog at once, unless it follows a `DROP` or a replacement in its transaction
([58a](bug-058a-rollback-did-not-bring-back-a-dropped-table.md)).

**Fix:** None yet. Every `CREATE` could wait for the commit as those do, but then no transaction could read a materialized view
that it has created.

**Test:** `tests/known_bugs/test_promises.py`, `test_rollback_undoes_a_create`, which is expected to fail.
