# The catalog said that nothing depends on a table

**Showed as:** The usual query for the views that `DROP ... CASCADE` would take gave no rows.

**Cause:** `pg_depend` and `pg_rewrite` were always empty.

**Fix:** They list views, indexes and primary keys. Which columns a view reads is not known, so `refobjsubid` beside `pg_rewrite` is refused.

**Test:** `tests/clients/test_catalog_queries.py`, `test_the_catalog_tells_what_depends_on_a_relation`.

**Cost:** Subqueries of those two tables are no longer known to be empty, so `ARRAY(SELECT ...)` of them is refused as of any other.
