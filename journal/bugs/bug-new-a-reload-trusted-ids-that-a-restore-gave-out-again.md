# A reload trusted ids that a restore had given out again

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** After the upstream was restored and migrated again, `RELOAD` made a view of `sum(fee)` sum `discount`.

**Cause:** Tables were paired by id and columns by number whenever the system identifier was the same. A restore keeps that.

**Fix:** The source notes the server's start time and the database's id whenever it has proved the log to be its own. A snapshot that finds others takes the ids out of all saved shapes, so that a later `ADD TABLE` can't trust them either, and pairs by name. Columns that would have to move to the right count as new, where the table used to stop.

**Test:** `test_a_reload_after_a_restore_does_not_take_another_column_for_a_views_own` in `tests/connectors/test_postgres_source_outages.py`.

**Cost:** A rename is not followed by a `RELOAD` after a restart that the source has not got past. The views that need the old name fail, and must be replaced.
