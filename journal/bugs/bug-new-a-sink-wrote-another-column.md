# A sink wrote another column

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** After its view was replaced with the columns in another order, it wrote `cost` into `price`. Out of a backup, it took a new column that had its column's old name.

**Cause:** A view's column ids are positions, and a restore gives a table's columns new ids.

**Fix:** A sink counts as a reader of its view, and finds a view's columns by name. A backup writes the ids that the restore will give. In the first backups, a column that stands further right than its id allows is taken for gone.

**Test:** `test_a_view_with_a_sink_keeps_its_columns_in_their_places` in `tests/connectors/test_postgres_sink.py`. The test after it has the backup.

**Cost:** Such a replacement is refused until the sink is dropped.
