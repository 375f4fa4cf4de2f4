# A write by key found a deleted row

**Found by:** a model that tested transactions from outside.

**Showed as:** After a staged deletion, `ON CONFLICT` and `UPDATE` in the same transaction still found the deleted row.

**Cause:** They read by the short path for lookups, which shows only what is committed.

**Fix:** A transaction with a staged write does not take that path. A rollback to a savepoint also forgets the rows that were fetched.

**Test:** `test_writes_by_key_see_a_staged_deletion_until_it_is_rolled_back` in `tests/transactions/test_failed_statements.py`.

**Cost:** Such writes take a scan in place of a lookup.
