# dbt can't replace a view that is set aside

**Found by:** a model that tried the product as a new user.

**Showed as:** A column was dropped upstream, and the model corrected. `dbt run --full-refresh` then printed "OK created" for a materialized view, which still failed every read. For a plain view every run failed with "already exists".

**Cause:** A view that is set aside keeps its name, but `pg_matviews`, `pg_views` and `pg_class` leave it out, so dbt takes it for absent.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_misleading_reports.py`, `test_a_view_that_is_set_aside_is_listed_so_that_dbt_replaces_it`, which is expected to fail.
