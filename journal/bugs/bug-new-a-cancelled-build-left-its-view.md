# A cancelled build left its view

**Found by:** a model that checked clients' records against the promises.

**Showed as:** `CREATE MATERIALIZED VIEW` gave 57014, and the view stayed, if its table had been altered during the build.

**Cause:** It dropped the retired version.

**Fix:** It drops the current version, unless another session has given that a new query.

**Test:** `test_a_cancelled_build_leaves_no_view_though_its_table_was_rewritten_meanwhile` in `tests/schemas/test_concurrent_migrations.py`.

**Cost:** None.
