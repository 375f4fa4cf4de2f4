# A rollback did not undo settings

**Showed as:** After `ROLLBACK TO`, a `SET LOCAL` made since the savepoint still held. So did a plain `SET` after
`ROLLBACK` or an error. PostgreSQL undoes both. Drivers were not told what `RESET ALL` had changed.

**Cause:** A connection remembered only what `SET LOCAL` had replaced.

**Fix:** It keeps its settings as they were at the transaction's start and at each savepoint. Whenever it is ready for a
query, it announces those that have changed.

**Test:** `tests/clients/test_postgres.py`, `test_a_rollback_undoes_settings_and_the_client_is_told`
