# A source passed DDL that waited for a standby

**Found by:** [journal 482](../482-how-fast-can-a-source-follow-postgresql.md) admitted it, and two models that tested the connectors from outside showed it.

**Showed as:** A transaction's write showed beside the rows from before its rewrite. An added column stopped its table if the standby was away for over 5 s. Under `synchronous_standby_names = '*'`, the source itself served as the standby.

**Cause:** A commit is in the log before other sessions can see it, so the comparison of catalogs could be too early.

**Fix:** A comparison first waits until `pg_current_snapshot()` shows every transaction that has been received. One that has only DDL is not in our log, and counts from when the upstream's own readers see it. As a synchronous standby the source would wait for a commit that waits for the source, so it does not connect while the setting includes it.

**Test:** The last two tests of `tests/connectors/test_postgres_source_limits.py`.

**Cost:** The source lags while a commit waits, and shows an error after 30 s. Whoever has `*` must name the standbys.
