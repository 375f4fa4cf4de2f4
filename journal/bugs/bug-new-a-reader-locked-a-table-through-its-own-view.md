# A reader locked a table through a view of its own

**Found by:** a model that tested rights and limits from outside.

**Showed as:** With only `SELECT`, a user kept all writers out of a table, by `LOCK TABLE` or `FOR UPDATE` of a temporary view.

**Cause:** The right was asked of the view, and the lock was taken on its tables.

**Fix:** `Need::to_lock` asks for `UPDATE` on the tables.

**Test:** `test_a_reader_cannot_lock_a_table_through_a_view_of_its_own` in `tests/security/test_ways_past_rights.py`.

**Cost:** `UPDATE` on a view is no longer enough to lock it.
