# A later backup was read by older rules

**Found by:** a model that tested the operator's tools.

**Showed as:** A backup of version 2 was restored into a cluster that was still at version 1, and a row expired that never should.

**Cause:** A restore minded only backups of earlier versions.

**Fix:** A backup or a dump of a later version is refused.

**Test:** `tests/upgrades/test_versions_of_files.py`.

**Cost:** The upgrade must be finished first, even if no definition would differ.
