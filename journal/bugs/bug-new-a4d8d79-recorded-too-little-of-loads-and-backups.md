# a4d8d79 recorded too little of its loads and backups

**Found by:** a model that attacked the fixes of loads and backups.

**Showed as:** A file that a4d8d79 had loaded was loaded again after `DROP COLUMN` or a change of type. A new cluster with the same empty tables backed up to a place whose latest backup was a4d8d79's, and so hid that one.

**Cause:** That release kept only a hash of a file's first row as the table then held it, and no cluster's id.

**Fix:** The first tries went by more hashes, for added columns and changed defaults, and by relations' ids. But nothing records a table's former columns, and one script gives the same ids in every cluster.

A backup now says since when its cluster had relations in the first version. It follows one that names no cluster only if that is earlier, and not if it is empty while that one has rows. That could not tell two old clusters apart, and [was replaced](bug-new-one-old-cluster-hid-anothers-backup.md).

While a table has a load of that release which no file of the run has claimed, an unknown file is looked for in the table itself. It is refused, with `--label` as the way on, if the table has its first row and two thirds of up to nine more. The first row alone would have refused many sound loads. At first we insisted on it, and so doubled a file whose first row had been deleted since. Two thirds of at least three others now do, for one more scan. Retractions don't count, or a new file of corrections would be refused, as it was at first.

**Test:** `test_a_new_cluster_does_not_hide_a_backup_that_names_no_cluster` in `tests/backups/test_restore_runs.py`, and `test_a_file_that_the_third_format_loaded_is_not_doubled_after_an_alter` in `tests/loading/test_loading_again.py`.

**Cost:** Each run with a new file lists the cluster's producers. Each new file for a table with such a load takes a scan of the table, and needs a label if the table has those rows by chance. A file whose values an `ALTER` has changed, and that lacks a column, is not found.
