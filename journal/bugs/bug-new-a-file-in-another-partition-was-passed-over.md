# A file in another partition was passed over

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** An equal file under another `day=` folder added nothing, with exit status 0. One under `month=2/day=1` was refused after `month=1/day=2`.

**Cause:** A load was named by its first row's values in any order, and so not by a partition that is no column.

**Fix:** The partition is part of the name.

**Test:** `test_a_file_in_another_partition_is_another` in `tests/loading/test_loading_again.py`.

**Cost:** A file that is moved to another such folder is loaded again.
