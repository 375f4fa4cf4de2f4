# SQLAlchemy could not reflect some schemas

**Found by:** a model that tested clients from outside.

**Showed as:** One index on an expression, or one GIN index, ended all reflection with a `ValueError`. A foreign key's table outside `public` was reflected twice, so Alembic dropped and added the key in each migration.

**Cause:** `pg_index` listed the columns that an index is arranged by, and such an index stores nothing. A foreign key's table was given its schema unless `public` led the search path.

**Fix:** `pg_index` lists what was declared, with expressions and the predicate. The table has the name that `regclass` gives it.

**Test:** `test_sqlalchemy_reflects_indexes_that_store_nothing` and the next in `tests/clients/test_drivers.py`.

**Cost:** None. An index's `DESC` and a key's `DEFERRABLE` are still not listed.
