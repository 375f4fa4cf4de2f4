# `SET SESSION CHARACTERISTICS` made a local setting last

**Showed as:** After `SET LOCAL default_transaction_isolation` and `SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE`, that
level outlasted the transaction. So did a local `default_transaction_read_only` when only a level was named. PostgreSQL undoes both.

**Cause:** The statement set both defaults, and the one that it did not name to the value in force.

**Fix:** It sets only what it names.

**Test:** `tests/clients/test_postgres.py`, `test_session_characteristics_do_not_make_a_local_setting_last`
