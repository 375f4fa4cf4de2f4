# An older command lost a backup's version

**Found by:** a model that tested backups and upgrades from outside.

**Showed as:** a4d8d79's `deltrie backup` or `deltrie dump` saved an upgraded cluster. The restore gave a table the first version's rules, by which a row with a `CITEXT` expired. Every command succeeded.

**Cause:** The command writes the manifest, and drops the fields that it does not know. A manifest with no version is of the first.

**Fix:** The command says that it keeps the version. Nodes refuse one that does not, if the first version would read one of their tables otherwise. We did not refuse all older commands, since that would stop a scheduled job's backups where they are right.

**Test:** `test_the_command_of_an_earlier_release_saves_nothing` in `tests/upgrades/test_versions_of_files.py`. Such a command is since refused whatever the tables are.

**Cost:** For an older command, a node binds every table once more. Its backups still name no cluster and have no proof.
