# READ ONLY outlived its savepoint

**Showed as:** A transaction still refused writes after the savepoint under which it was made read-only had ended
([193](../193-what-did-independent-searches-find.md)).

**Cause:** A savepoint did not keep the transaction's mode.

**Fix:** The mode ends with the savepoint.

**Test:** `tests/transactions/test_transactions.py`, `test_read_only_that_is_set_after_a_savepoint_ends_with_it`.
