# A restore stopped at rows that it could not read back

**Found by:** a model that tested the tools from outside.

**Showed as:** Five rows of 60 MB were backed up at 1 GiB. Each restore into an equal cluster loaded them and failed, so later tables, views and users never came.

**Cause:** A restore checks each table by reading it whole. The node refused that for lack of memory, which ended the run.

**Fix:** All its batches have been acknowledged by then. So the restore names the table as unchecked, brings the rest, and ends in an error. Another run tries the check again.

**Test:** `test_a_table_of_rows_too_large_to_read_back_keeps_nothing_else_from_being_restored` in `tests/backups/test_restore_runs.py`.

**Cost:** If someone has changed such a table during the restore, nothing notices.
