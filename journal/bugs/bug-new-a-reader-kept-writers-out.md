# A reader kept writers out

**Found by:** a model that read the code for rights. A model that reviewed the fix found what it cost.

**Showed as:** A user with only `SELECT` on a table locked it, through a subquery in a write to a table of its own.

**Cause:** A write locked all that it read.

**Fix:** It locks only tables that its user may write. Our first try asked for `UPDATE`, which let two `DELETE`s of one user, who had only `DELETE`, each remove the other's copy of a row. A `SERIALIZABLE` commit still locks all that it has read, but takes those locks last, so its user can't make it wait with them.

**Test:** `test_a_write_locks_no_table_that_its_user_may_only_read` in `tests/test_ways_past_rights.py`. What is still open has `tests/known_bugs/test_write_skew.py`.

**Cost:** **Open:** under `READ COMMITTED`, two users who may each only read the other's table can have write skew, as in PostgreSQL. To check those reads at the commit would prevent it, but would refuse nearly every write that reads a busy table, so we did not build that. `SERIALIZABLE` does check them.
