# A row got a deleted row's large value

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** A draft replaced the live version of a page, under a publication of live rows, and had the old version's body for good.

**Cause:** An update that enters a filter comes as an insertion, without its unchanged values. They were filled from the last row with that key, even if the same batch had deleted it.

**Fix:** A deletion counts as a key's last version. Nothing can be filled from it, so the source reloads.

**Test:** `test_a_row_that_enters_a_filter_does_not_get_a_deleted_rows_large_value` in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** That reload. `REPLICA IDENTITY FULL` avoids it.
