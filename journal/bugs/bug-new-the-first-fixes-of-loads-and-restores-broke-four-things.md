# The first fixes of loads and restores broke four things

**Found by:** models that attacked those fixes, before any release.

**Showed as:** A finished restore that was run again after a `DROP INDEX` undid a `REVOKE`. A short file that had grown was doubled after `RENAME COLUMN`. A load with a corrected `--date-order` changed nothing. A file that had been refused alone was then refused in its folder too.

**Cause:** Anything missing made a restore count as under way. A first row was hashed with its columns' names, and a file's bytes without the options that read them. A file was tied to another's load before it had been compared with it.

**Fix:** A run that follows one that has ended touches no users or rights. Names don't count, and those options do. The tie is made once the load has succeeded.

**Test:** The last three of `tests/loading/test_loading_again.py`, and the first of `tests/backups/test_restore_runs.py`.

**Cost:** The rights on what is created after a restore has ended must be granted by hand. If such a later run is itself interrupted, the next one does restore the rights.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
