# Flight SQL altered in its own way

**Found by:** a model that tested the clients from outside.

**Showed as:** `CREATE TEMP TABLE` made a lasting table or took one for its own, which the client then emptied. `ADD COLUMN ... SERIAL` said `UNAVAILABLE` for ever.

**Cause:** Each port had its own driver for changes to the catalog.

**Fix:** There is one, in `session::transaction::alter`. It refuses what is temporary if there is no session.

**Test:** `test_flight_sql_alters_as_the_postgres_port_does_or_refuses_by_name` in `tests/schemas/test_concurrent_migrations.py`.

**Cost:** A Flight SQL client that said `TEMP` now gets an error.
