# a4d8d79 recorded too little of its loads and backups

**Found by:** a model that attacked the fixes of loads and backups.

**Showed as:** A file that a4d8d79 had loaded was loaded again after `DROP COLUMN` or a change of type. A new cluster with the same empty tables backed up to a place whose latest backup was a4d8d79's, and so hid that one.

**Cause:** That release kept only a hash of a file's first row as the table then held it, and no cluster's id.

**Still open.** We try the hashes for added columns and changed defaults, but nothing records a table's former columns or types. To refuse every file whose first row the table has would refuse sound loads for ever. For a backup we compare relations' ids, which one script makes alike in every cluster. Meanwhile, move such files out of a folder before it is loaded again, and take a backup after the upgrade. `restore --time` gives a hidden one.

**Test:** `tests/known_bugs/test_loading.py`.
