# An unfinished restore spoiled its next run

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** After one failed read, a source's table stayed empty, and no run could fill it. After a lost node, the next run opened a view to a user from whom it had been revoked.

**Cause:** A run that lacked something still brought the sources, which then owned their tables, and the default privileges, which went to whatever was created later.

**Fix:** Sources and sinks wait until all rows are in. Rights on schemas wait until nothing is left to create.

**Test:** `test_a_sources_table_is_filled_though_the_backup_was_out_of_reach_for_a_while` and the next in `tests/backups/test_restore_runs.py`.

**Cost:** A restore that is given up lacks those.
