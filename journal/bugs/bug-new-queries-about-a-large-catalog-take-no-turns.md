# Queries about a large catalog take no turns

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** With 3,000 tables and 25 queries of `pg_definitions` for each core, an `INSERT` waited for about 10 s.

**Cause:** `Context::environment` builds each whole table in one call. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_queries_about_a_large_catalog_hold_up_no_write` in `tests/known_bugs/test_waits.py`, which is expected to fail.

**Cost:** None yet.
