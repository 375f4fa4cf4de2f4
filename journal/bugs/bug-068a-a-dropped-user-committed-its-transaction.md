# A dropped user committed its transaction

**Showed as:** A user that had been dropped could still `COMMIT` its writes.

**Cause:** Rights were checked for each statement but `COMMIT`.

**Fix:** In c57a5c8. A write's permission is checked as it goes into a tick.

**Test:** `tests/security/test_revoking.py`, `test_an_open_transaction_is_not_committed`.
