# `DISCARD ALL` left a transaction open

**Showed as:** After `BEGIN`, `DISCARD ALL` succeeded and the transaction went on. A pool that resets connections so could
hand on one whose next user's writes are never committed. PostgreSQL refuses it there.

**Cause:** The command did not look at the transaction.

**Fix:** It is refused with SQLSTATE 25001 after `BEGIN`, or after changes that were sent with it.

**Test:** `tests/clients/test_postgres.py`, `test_a_connection_is_not_said_to_be_reset_while_its_transaction_is_open`.

**Cost:** None.
