# `DEALLOCATE ALL` had the wrong tag

**Found by:** a model that tested clients from outside.

**Showed as:** psycopg kept its prepared statements, and each then failed with 26000.

**Cause:** The tag was `DEALLOCATE`.

**Fix:** It is `DEALLOCATE ALL`. `CLOSE ALL` has PostgreSQL's tag too.

**Test:** `tests/clients/test_session_statements.py`.

**Cost:** none.
