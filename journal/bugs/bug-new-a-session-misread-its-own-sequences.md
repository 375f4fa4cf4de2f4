# A session misread its own sequences

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** After `CREATE SEQUENCE` and `setval` in one transaction, `SELECT last_value` gave the start. `lastval()` did not follow `setval`.

**Cause:** Each read a copy: the catalog's position, and the last value without its sequence.

**Fix:** Both ask the session. Our first try still failed for a prepared statement, which kept the position in its plan. Such a statement is now bound for each run. `pg_sequences` still shows only what is committed.

**Test:** `test_a_transaction_reads_the_position_of_its_own_sequence` and `test_lastval_follows_a_setval_of_its_own_sequence` in `tests/schemas/test_sequence_calls.py`.

**Cost:** None.
