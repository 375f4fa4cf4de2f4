# A restore lost track of its progress

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** An interrupted restore could never finish once a table's rows had all expired and another had been written to. And loading any dump ended an unfinished restore, whose half was then backed up.

**Cause:** An empty table always meant a new attempt, so the receipt of the last was not found. All restores share one mark, which did not say whose it was.

**Fix:** While a restore is unfinished, an empty table with `expires_at` counts as read back if there is a receipt for its last attempt. The cluster records which restore began last, and another is refused while tables of that one are left.

**Test:** `test_a_restore_is_finished_though_a_tables_rows_have_expired_and_no_other_restore_ends_it` in `tests/backups/test_restore_runs.py`.

**Cost:** To have an unfinished restore fill such a table again, drop it. To truncate it is not enough.
