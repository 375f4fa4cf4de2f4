# Drivers did not prepare a query again

**Found by:** a model that tested clients from outside.

**Showed as:** After `ADD COLUMN`, an asyncpg connection that had run `SELECT *` failed it for good, with SQLSTATE 0A000.

**Cause:** Drivers know this error by the name of the routine that raises it in PostgreSQL. We sent no such field.

**Fix:** It is sent.

**Test:** `test_asyncpg_prepares_a_query_again_after_a_migration` in `tests/clients/test_tools.py`.

**Cost:** None.
