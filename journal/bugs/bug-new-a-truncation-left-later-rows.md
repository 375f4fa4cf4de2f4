# A truncation left later rows

**Found by:** a model that worked out the rules for the tester of interleavings.

**Showed as:** Under `REPEATABLE READ`, `TRUNCATE` committed and left the rows that had come since the snapshot.

**Cause:** It was a `DELETE` of what the snapshot had.

**Fix:** The commit fails with 40001 if the table has changed. To fail at the statement was tried first, but refused a `TRUNCATE` that is rolled back to a savepoint.

**Test:** `test_a_truncation_leaves_no_row_that_is_later_than_its_snapshot` in `tests/schemas/test_concurrent_migrations.py`.

**Cost:** PostgreSQL removes those rows and commits.
