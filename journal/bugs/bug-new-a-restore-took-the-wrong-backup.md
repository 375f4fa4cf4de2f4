# A restore took the wrong backup for the latest

**Found by:** models that tested backups from outside.

**Showed as:** The hourly backup of a new, empty cluster ran before the operator's restore, which then restored nothing, with success. And if the original's clocks had once been ahead, its last backup hid those of its restored copy.

**Cause:** The latest was the one with the highest time, of whatever cluster.

**Fix:** A manifest names its cluster, and a restored cluster remembers its ancestors. A backup is refused unless it descends from the latest in its place, and is numbered after that one. Where a manifest names no cluster, a relation with the same id and name stands for it. That can be mistaken if an application has made its schema again in the new cluster, until the place has one backup of this release.

**Test:** `test_the_backup_of_a_restored_cluster_is_the_latest_though_the_originals_time_was_ahead` in `tests/backups/test_restore_runs.py`, and the one after it.

**Cost:** Two clusters can't share a place. The refusal comes only after the pieces are sent, and those stay. A backup's number can be later than its rows' time.
