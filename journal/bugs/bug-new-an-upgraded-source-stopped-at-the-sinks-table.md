# An upgraded source stopped at the sinks' table

**Found by:** a model that reviewed what our own fixes had broken.

**Showed as:** A source of the last release that followed all of a database with a sink in it became `degraded`, and dumps failed.

**Cause:** `deltrie_sinks` has a `regclass`, which a source [no longer follows](bug-new-some-changes-upstream-leave-no-trace.md).

**Fix:** The source drops that copy by itself. If a view or a sink uses it, it is stopped instead, so that those say why they fail.

**Test:** `test_the_last_releases_copy_of_the_sinks_table_goes_unless_it_is_used` in `tests/connectors/test_postgres_source_ddl.py`, from a backup by that release.

**Cost:** A query of that copy must ask `system.sinks` or PostgreSQL instead.
