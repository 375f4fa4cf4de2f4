# A past time read otherwise after an upgrade

**Found by:** a model that tested backups and upgrades from outside.

**Showed as:** `AS OF` a time before the upgrade, a plain view that compares a `CITEXT` with a `TEXT` gave a row before it, and none afterwards.

**Cause:** A query is bound by the cluster's present version. Only subscriptions asked whether their plan is the same in that of their time.

**Fix:** `Catalog::prepare_as_of` asks that too, and refuses with SQLSTATE 72000.

**Test:** `test_a_time_before_an_upgrade_reads_the_same_or_is_refused` in `tests/upgrades/test_upgrades.py`.

**Cost:** A query with a changed function, or with syntax that is new, can't read a time before the upgrade.
