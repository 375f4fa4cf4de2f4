# A view did not follow a table that was renamed into a dropped one's place

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** After `DROP TABLE t; ALTER TABLE shadow RENAME TO t`, the view of `t` failed for ever. Its error's `ADD TABLE` did nothing, and its `DROP TABLE` named the healthy table.

**Cause:** Only a table that was new here was paired with a stopped namesake. And a stopped table's error kept the name that it had at the time.

**Fix:** Our table for the shadow is dropped if nothing reads it, so that the stopped one copies it. Otherwise the stopped one makes way, and its error is written anew.

**Test:** `test_a_view_follows_a_table_that_is_renamed_into_a_dropped_ones_place`, `test_the_advice_works_if_the_table_that_takes_a_dropped_ones_place_has_views_too` in `tests/connectors/test_postgres_source_names.py`.

**Cost:** The table is copied once more, and can't be read meanwhile.
