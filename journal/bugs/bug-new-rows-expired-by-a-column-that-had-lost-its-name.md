# Rows expired by a column that had given up the name in `expires_at`

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** After a new column had taken the name `until`, a row was deleted here by the stale value of `until_old`.

**Cause:** The option was bound once, when the table was made, and then went with the column.

**Fix:** Each migration compares the table's expiry with that of a new table for the new shape. If they differ, the table is copied, and gets the new one with its rows.

**Test:** `test_rows_expire_by_the_column_that_has_the_name_in_expires_at` in `tests/connectors/test_postgres_source_meanings.py`.

**Cost:** Such a rename costs a copy. If no column has the name afterwards, the table's rows no longer expire, as in a new source.
