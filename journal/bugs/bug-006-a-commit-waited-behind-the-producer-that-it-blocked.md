# A COMMIT waited behind the producer that its lock blocked

**Showed as:** The commit failed when its lease of 20 s ended, and writes to other tables waited as long (case 06).

**Cause:** One semaphore bounded the bytes of all unanswered writes, and the batches that the lock held back had filled it.

**Fix:** Statements take nothing from that budget, and batches that are held back move to a second one. See
[171](../171-what-may-a-write-wait-for.md).

**Test:** `tests/transactions/test_isolation.py`, `test_a_lock_holds_back_neither_its_own_commit_nor_the_producers_of_other_tables`.

**Cost:** Unanswered batches may take an eighth of the memory, and not a sixteenth.
