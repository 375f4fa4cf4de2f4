# pg_dump left out negative rows

**Found by:** a model that tested backups from outside.

**Showed as:** In the restored cluster, the row that a retraction had been waiting for stayed for good.

**Cause:** pg_dump reads by `COPY` or a cursor, which pass over negative counts. Its output has no way to say one.

**Fix:** pg_dump sets `row_security = off`, which in PostgreSQL asks for an error rather than for only some rows. Under it, a read of a table with negative rows now fails.

**Test:** `test_pg_dump_fails_rather_than_leave_out_a_retraction_that_came_before_its_row` in `tests/clients/test_tools.py`.

**Cost:** Each table without a primary key is first probed for negative counts. One that always has some can't be dumped by pg_dump.
