# Half a restore could still be backed up

**Found by:** a model that attacked the fixes of restores.

**Showed as:** A restore that was killed before its first table was ended by the load of any dump. And one that a4d8d79 had left unfinished was backed up after the upgrade.

**Cause:** Another restore may take over once the user has dropped the first one's tables, and tables that were never created looked the same. That release set no mark at all.

**Fix:** A restore records that it has created tables, and only then does their absence count. A backup or a dump looks for the producer of a restored table that is newer than every receipt. If no later release has restored anything there, it sets the mark itself. A real restore of a4d8d79 that we killed was then refused, finished by this release, and backed up.

**Test:** `test_a_restore_that_was_killed_before_its_first_table_is_not_ended_by_a_dump` and the next in `tests/backups/test_restore_runs.py`.

**Cost:** A restore that was given up under a4d8d79 must be given up again, if one of its tables was kept. One that stopped before its first row or after its last left no such trace. Its cluster can be backed up, but to its origin's place only with `--follows`.
