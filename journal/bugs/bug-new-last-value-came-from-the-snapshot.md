# A sequence's `last_value` came from the snapshot

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** Under `REPEATABLE READ` it missed the transaction's own `setval`.

**Cause:** It was read from the snapshot's catalog, though sequences are not transactional.

**Fix:** It is read from the newest that the node knows.

**Test:** `tests/transactions/test_session_differences.py`.

**Cost:** None.
