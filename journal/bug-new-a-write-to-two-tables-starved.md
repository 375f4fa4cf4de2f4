# A write to two tables starved

**Showed as:** It never committed while one or the other of its tables was always locked
([193](193-what-did-independent-searches-find.md); case 105a).

**Cause:** It waited for a tick in which both were free.

**Fix:** After a short wait it joins the queue for locks.

**Test:** `tests/test_commits.py`, `test_a_write_to_two_tables_gets_its_turn_though_one_of_them_is_always_locked`.
