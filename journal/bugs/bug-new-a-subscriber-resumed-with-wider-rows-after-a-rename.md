# A subscriber resumed with wider rows after a rename

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** It went on through `RENAME TO` and `ADD COLUMN`, resumed by the new name with only a time, and got retractions of rows that it never had.

**Cause:** A subscriber that lacks a new column is noted by binding its query again. After a rename that failed, and nothing was noted.

**Fix:** The query is then bound by its first names, with the later columns.

**Test:** `tests/subscriptions/test_resuming_renamed.py`.

**Cost:** It must start again from a snapshot, or name its columns.

A model that attacked this found the same for a column's later rename under `to_jsonb`. So relations and columns now each have their own time of naming.
