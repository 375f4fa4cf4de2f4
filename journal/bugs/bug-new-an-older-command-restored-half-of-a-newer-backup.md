# An older command restored half of a newer backup

**Found by:** models that tested upgrades from outside.

**Showed as:** The command of 8e0aceb0 restored those tables of a newer backup that it could parse, and the new command would not finish that. And an earlier release's `load` was refused with words about backups.

**Cause:** The manifests had gained watermarks and kept their formats. A load lists producers, as a dump does, and the upgrade's steps named only backups and dumps.

**Fix:** Dumps have format 4, and backups format 2, which earlier commands refuse. The error and the upgrade's steps name loads.

**Test:** `tests/loading/test_load_and_dump.py` checks that a later format is refused.

**Cost:** Scheduled loads need the new program too.
