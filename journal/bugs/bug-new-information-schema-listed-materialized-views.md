# `information_schema` listed materialized views, and no `NOT NULL` checks

**Showed as:** Its `tables`, `views` and `columns` had rows for materialized views, which PostgreSQL's lack. `table_constraints` lacked the `CHECK`
that PostgreSQL 15 lists for each column that is `NOT NULL`.

**Cause:** They were written that way, and the difference was not in the guide.

**Fix:** They have PostgreSQL's rows. The tested drivers read `pg_catalog`, and see no change.

**Test:** `tests/clients/test_catalog_queries.py`, `test_information_schema_has_no_materialized_views_and_a_check_for_each_not_null`. Its answers are
PostgreSQL 15's. A case in `tests/clients/test_drivers.py` that looked for a materialized view there now looks for a plain one.

**Cost:** A script that found materialized views in `information_schema` must ask `pg_matviews`.
