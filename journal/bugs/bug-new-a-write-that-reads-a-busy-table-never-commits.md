# A write never commits if it reads a busy table that its user may only read

**Found by:** a model that read the fixes of subscribers and transactions, and tested them from outside.

**Showed as:** Beside a producer, `UPDATE report SET scans = (SELECT count(*) FROM scans)` got 40001 twenty times of twenty. The last release ran it.

**Cause:** Such a user may no longer [keep writers out](bug-new-a-reader-kept-writers-out.md). What it has read is checked a tick later, when that has changed.

**Fix:** Such a table gets a second lock, which is taken last, and ends as soon as the statement has its time. That is two-phase locking with an early release, so the statement is serialized at that time, and nothing is left to check. The second lock names the first, so a circle of waits is still found.

We had thought of locking as before in a statement that is alone in its transaction. But drivers send `BEGIN` by default, and a client can also idle before its `Sync`.

**Test:** `tests/security/test_read_only_tables.py`, `test_a_write_commits_though_a_table_that_its_user_may_only_read_has_changed_since` and `test_two_deletes_do_not_each_remove_the_others_copy_of_a_row` in `tests/security/test_ways_past_rights.py`, and `a_second_lock_ends_by_itself_but_waits_as_its_transaction` in `node::write::locks`.

**Cost:** One more tick for each such statement, and a new kind of request at the cluster's second version. Until a cluster has that, a circle through a second lock lasts until one wait times out. As in PostgreSQL, a later statement of the same `READ COMMITTED` transaction can see that the table has changed.
