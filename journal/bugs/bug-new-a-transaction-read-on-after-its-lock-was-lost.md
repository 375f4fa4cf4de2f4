# A transaction read on after its lock was lost

**Found by:** the audit, with seed 7601 on a busy machine, and then a model that tested transactions from outside. The audit's failure was first taken for one more late answer.

**Showed as:** After a failure, or 20 s, a `READ COMMITTED` transaction saw half of another's commit. In a table with no primary key it saw one row twice. Its own commit was refused.

**Cause:** Its writes are laid over the latest time, which is right only while its lock keeps others from those rows. Only writes and the commit checked the lock.

**Fix:** `Transaction::source` checks it after the time is taken, whenever it lays writes over a time that can move.

**Test:** `test_a_transaction_that_has_lost_its_lock_does_not_read_its_writes_over_later_ones` in `tests/transactions/test_isolation.py`.

**Cost:** Such a read gets SQLSTATE 40001, even if the transaction would have been rolled back anyway.
