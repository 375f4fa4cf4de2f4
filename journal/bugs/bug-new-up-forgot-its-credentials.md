# `deltrie up` forgot its credentials

**Showed as:** started again on the same folder with no flags, a cluster that had passwords served its data with none. It
lost `--memory` and `--workers` too.

**Cause:** the folder's `cluster.json` kept only the nodes, the machines, the port and the copies.

**Fix:** it keeps those three as well. A file that can't be read is an error, and no longer means the defaults. It is
synced and replaced whole, since each start used to empty it first.

**Test:** `test_up_remembers_its_credentials_memory_and_workers` and `test_up_replaces_its_settings_and_never_writes_over_them` in `tests/operations/test_commands.py`.

**Cost:** to drop the passwords on purpose, delete `cluster.json` and give the other flags again.
