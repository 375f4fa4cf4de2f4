# A source misses rows of a table that was briefly unlogged

**Showed as:** After `ALTER TABLE t SET UNLOGGED; INSERT ...; ALTER TABLE t SET LOGGED` in one transaction upstream, the source was `running`, and its
table lacked the row. Bulk loads are written like that. It needs a publication `FOR ALL TABLES` or of a schema, since PostgreSQL refuses it for a table that is named.

**Cause:** Neither the insert nor the rewrite is in the decoded log. A source that looks at the catalog in between sees an unlogged table, and stops it. One that
looks only afterwards, as it does after a pause too, sees a new file. `TRUNCATE` and `VACUUM FULL` also make one, so that passed for harmless.

**Fix:** `ALTER` gives the table a new TOAST table, and those two keep its id. The source now reloads when that id changes.

A table whose rows are always short has no TOAST table, and we found nothing else in the catalog that tells these apart. So there the source reloads at every new file,
which copies the whole publication at each `TRUNCATE`. To excuse a new file by a `TRUNCATE` in the log is not enough, since a bulk load often begins with one. A reload
of one table would make this cheap.

**Test:** `tests/connectors/test_postgres_source.py`, `test_a_table_may_change_while_it_is_briefly_unlogged`.

**Cost:** With such a publication, any other rewrite that replaces the TOAST table reloads the source too, and so do `TRUNCATE` and `VACUUM FULL` of a table that has none.
