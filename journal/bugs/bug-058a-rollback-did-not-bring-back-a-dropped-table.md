# ROLLBACK did not bring back a dropped table

**Showed as:** `BEGIN; DROP TABLE t; ROLLBACK` succeeded, and the table was gone. So was it after a `DROP`, a `CREATE`
and an `INSERT` that failed, which is how pandas replaces a table.

**Cause:** Every change to the catalog took effect at once.

**Fix:** A transaction keeps a `DROP` or a replacement, and each `CREATE` after it, as statements (`sql::Deferred`). It
plans against the catalog as they will leave it, in which new relations have provisional ids, and its reads of a new
table see only its own writes. The commit makes all the changes
[in the tick of its writes](bug-new-a-crash-left-a-staged-table.md). It fails with 40001 if it would drop a table that another has made since.

**Test:** `tests/schemas/test_drops.py`, `test_a_dropped_table_is_back_after_a_rollback` and the four after it.

**Cost:** A materialized view that is created after a `DROP` could not be read before `COMMIT`,
[until every `CREATE` waited](bug-new-rollback-does-not-undo-a-create.md). Such a commit takes up to two ticks. A `DROP` frees its memory
only at the commit.
