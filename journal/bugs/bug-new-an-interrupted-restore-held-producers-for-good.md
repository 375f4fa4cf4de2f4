# An interrupted restore held producers back for good

**Showed as:** A restore was killed when it had let some of its 2,000 producers go on. One of those wrote. Each later run then found that
the table differed from the dump, and the rest stayed held back. The advice, to drop the tables, would have lost that write.
The same happened if a request to hold them came late, from a second restore or through a node that the first had given up on.

**Cause:** Producers are let go a few hundred at a time, and only a run that had just read all tables back did so.

**Fix:** Before it lets them go, a restore records in the cluster that these loads of these tables were read back. A run that finds the
record lets the dump's producers go first, and holds none back. It still reports that a table has changed. A table that was emptied
or dropped gets a new load, for which the record does not count.

**Test:** `tests/loading/test_restoring.py`, `test_a_restore_that_stopped_while_it_let_producers_go_on_lets_the_rest_go_next_time` and the four before it.

**Cost:** One more small write in each restore, whose row stays.
