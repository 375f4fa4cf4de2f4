# A view's columns were shown as not null

**Showed as:** `psql`'s `\d` showed "not null" for a materialized view's `count(*)`. So did `pg_attribute` and `information_schema.columns`,
and likewise for the columns of indexes. PostgreSQL shows it only for a table's columns.

**Cause:** The catalog gave what the planner knows of a column's values, and not its constraint.

**Fix:** Only a table's columns are shown as not null. The schemas that Flight gives still say what the planner knows.

**Test:** `tests/clients/test_catalog_queries.py`, `test_only_a_tables_columns_are_not_null`. Its answers are PostgreSQL 15's.

**Cost:** None.
