# A running source reloads for two harmless migrations

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** It took a new snapshot after a partitioned index was dropped and a column added, and after one enum's label was renamed and another's added.

**Cause:** [The upstream's statistics](bug-new-some-changes-upstream-leave-no-trace.md) count changes to a whole catalog, and not those of one table.

**Fix:** The source looks for the dead rows of its own tables and labels instead. Starting again for a new column no longer counts as having been away.

**Test:** `test_changes_to_other_things_cost_no_snapshot` in `tests/connectors/test_postgres_source_traces.py`.

**Cost:** That of the linked fix.
