# A source's rows expired in UTC

**Found by:** a model that used Deltrie beside PostgreSQL.

**Showed as:** With a `TIMESTAMP` in `expires_at`, rows went hours early west of Greenwich.

**Cause:** The source's task makes its tables, and had no session's zone.

**Fix:** `CREATE SOURCE` notes its zone, and each table is made in that.

**Test:** `test_rows_expire_in_the_zone_of_the_sources_creator` in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** A source that exists stays in UTC, since its creator's zone was not kept.
