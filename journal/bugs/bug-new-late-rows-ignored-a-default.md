# Late rows ignored a default

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A column that only `scans_late` had, with a default, was NULL in late rows.

**Cause:** Late rows are parted from the rest as a tick is sealed, where no expression is evaluated.

**Fix:** Such a default is refused. Our first try refused every new column, since a column without a default has one of NULL.

**Test:** `test_a_column_that_only_late_rows_have_can_have_no_default` in `tests/views/test_event_time.py`.

**Cost:** Use NULL for "not yet handled".
