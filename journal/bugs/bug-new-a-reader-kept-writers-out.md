# A reader kept writers out

**Found by:** a model that read the code for rights. A model that reviewed the fix found what it cost.

**Showed as:** A user with only `SELECT` on a table locked it, through a subquery in a write to a table of its own.

**Cause:** A write locked all that it read.

**Fix:** It locks only tables that its user may write. What it reads of others is checked at the commit, as under `SERIALIZABLE`. The commit locks those for the check, but last, so its user can't make it wait with them.

Our first try left such reads unchecked, as PostgreSQL does. Two `DELETE`s then each removed the other's copy of a row, though we promise that they are serializable.

**Test:** `test_a_write_locks_no_table_that_its_user_may_only_read` in `tests/security/test_ways_past_rights.py`.

**Cost:** Such a write gets 40001 if the rows that it read have changed, and so may never succeed if it reads all of a busy table. Its commit holds up that table's writers for a few ticks.

That cost proved [an outage](bug-new-a-write-that-reads-a-busy-table-never-commits.md), whose fix replaced the check at the commit.
