# Two transaction commands differed from PostgreSQL's

**Showed as:** Outside a transaction, `RELEASE s` and `ROLLBACK TO s` failed with SQLSTATE 3B001, where PostgreSQL gives 25P01. And a new
default mode, as in `SET default_transaction_isolation = serializable; BEGIN`, applied to the rest of its own message. In PostgreSQL it
waits for the next transaction. Random scripts that were compared with PostgreSQL 15 showed both.

**Cause:** The search for a savepoint did not ask whether there was a transaction, and each statement outside `BEGIN` read the default anew.

**Fix:** Both commands need a transaction block, and a transaction keeps the default that it found at its first statement.

**Test:** `tests/schemas/test_creates.py`, `test_savepoints_and_default_modes_answer_as_in_postgresql`. In `tests/transactions/test_isolation.py`,
`test_serializable_allows_no_write_skew_however_it_is_set` relied on the second difference. It now sends a new default before the message
that has `BEGIN`, or follows it with `COMMIT`.

**Cost:** A client that sends a new default and `BEGIN` in one message gets the old level for that transaction.
