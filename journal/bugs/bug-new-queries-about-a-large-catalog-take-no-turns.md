# Queries about a large catalog take no turns

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** With 3,000 tables and 25 queries of `pg_definitions` for each core, an `INSERT` waited for about 10 s.

**Cause:** `Context::environment` builds each whole table in one call.

**Fix:** Each list of the catalog is gathered by `budget::collect`, which checks after every item. Such a query thus takes turns like any other, and its timeout stops it. So does `pg_get_constraintdef`.

**Test:** `test_queries_about_a_large_catalog_hold_up_no_write` in `tests/writes/test_long_work.py`. Beside 13 s of such queries, the slowest write took 0.3 s, in a development build on a busy machine.

**Cost:** A reading of the clock for each value. Beyond 128 slow statements on a node, these too are now refused.

**Still open:** That test has two cores and 50 queries. The finder's own case has 800 on 32 cores, and there a write still waited for 5.5 to 7.5 s in four runs, one of them on a quiet machine. We did not find the cause.
