# A restore in place granted what was revoked

**Found by:** a model that tested backups from outside.

**Showed as:** After tables were dropped and restored, a user with default privileges could read one whose grant had been revoked.

**Cause:** A restore ran plain `CREATE`s, and then only added grants.

**Fix:** It runs them as `UNGRANTED EDITION n CREATE ...`, which gives no default privileges. To revoke afterwards would have left the rows open meanwhile, and for good if the restore stopped. Before it fills tables that exist, it revokes all on the backup's relations.

**Test:** `test_no_user_gets_a_relation_that_the_backup_denies`.

**Cost:** Grants that were made after the backup must be made again. A dump has no grants, so its tables still get the defaults, as in PostgreSQL.
