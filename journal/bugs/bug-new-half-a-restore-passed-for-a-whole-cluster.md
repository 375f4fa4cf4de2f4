# Half a restore passed for a whole cluster, and its second run had to guess

**Found by:** models that tested backups from outside.

**Showed as:** A scheduled backup of a half-restored cluster became the latest. A second run of a restore dropped the grants on the views that the first had not created, and failed for good once a source was back. Users who existed already got no grants. A table of another edition was taken for the restore's own.

**Cause:** Only producers that were held back showed that a restore was under way. Users were restored once, and only if they were new. A second run sent every batch again.

**Fix:** A restore holds back a producer of its own until it has brought all that it can. Nodes of either version refuse backups and dumps while one is held back, so this needed no new message or format. Grants are added until the restore has ended, and not afterwards, when they may have been revoked. Tables that have been read back are only compared. Editions are compared too.

**Test:** `tests/backups/test_restore_runs.py`.

**Cost:** Giving a restore up takes a `DROP PRODUCER`. Until then, scheduled backups fail.
