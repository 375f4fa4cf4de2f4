# A lost lock went unnoticed

**Found by:** a model that tested transactions from outside.

**Showed as:** After another node's restart, a transaction that had only locked went on and committed, while others wrote its rows.

**Cause:** Only a write checked its lock.

**Fix:** Each further lock checks it, and so does a `COMMIT` that has nothing to write.

**Test:** `test_a_lost_lock_fails_just_the_transactions_that_relied_on_it` in `tests/schemas/test_concurrent_migrations.py`.

**Cost:** Such a `COMMIT` asks the voters once, and fails if its lock is older than 20 s.
