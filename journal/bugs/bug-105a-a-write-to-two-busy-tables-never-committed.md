# A write to two busy tables never committed

**Showed as:** While short `UPDATE`s followed each other on two tables, an `INSERT` into both waited without end.

**Cause:** It needed a tick in which neither was locked, and had no place in the queue for locks.

**Fix:** In c57a5c8. After a second it joins that queue.

**Test:** `tests/transactions/test_commits.py`, `test_a_write_to_two_tables_gets_its_turn_though_one_of_them_is_always_locked`.
