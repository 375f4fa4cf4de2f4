# A sink stuck between two migrations

**Showed as:** After several changes of a column's type upstream, a PostgreSQL sink that was behind stayed `retrying`, with `column "cents" of "v" has been added, dropped or changed`.

**Cause:** It asks for the latest columns, and a version on its way from its own time had other types. It started over only if it met such a version before it had read anything.

**Fix:** It starts over whenever it has the latest version's columns, since the one that does not fit must then be an earlier one.

**Test:** `test_wider_types_new_names_and_dropped_columns_cost_no_copy` in `tests/connectors/test_postgres_source_migrations.py`, with the sink paused.

**Cost:** None.
