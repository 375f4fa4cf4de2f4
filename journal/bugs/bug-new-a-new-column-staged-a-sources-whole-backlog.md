# A new column staged a source's whole backlog

**Found by:** a model that tested connectors from outside.

**Showed as:** A source of a 1 MB table was 100 MB behind when the upstream added a column. It filled disks of 150 MB, rolled back, and tried again for ever.

**Cause:** The log does not say where the `ALTER` is. So all rows up to the log's end are staged as one write, which is published with the column. The first release did not do that.

**Fix:** If the disks fill with such a write of several parts, the source takes a new snapshot, as `RELOAD` does. To write the backlog in parts would show the new column too early, or the old shape too late.

**Test:** `test_a_source_gets_past_a_new_column_though_the_backlog_before_it_does_not_fit` in `tests/disks/test_full_staging.py`.

**Cost:** The disks still fill once, and other writes can be refused until the rollback. The source also reloads if something else fills them at that moment.
