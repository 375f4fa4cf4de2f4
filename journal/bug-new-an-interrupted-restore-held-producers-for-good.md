# An interrupted restore held producers back for good

**Showed as:** A restore was killed when it had let some of its 2,000 producers go on. One of those wrote. Each later run then found that
the table differed from the dump, and the rest stayed held back. The advice, to drop the tables, would have lost that write.

**Cause:** Producers are let go a few hundred at a time, and only a run that had just read all tables back did so.

**Fix:** While it lets them go, a restore keeps a record in the cluster that these tables were read back. A run that finds the record
lets the rest go first. It still reports that the table has changed.

**Test:** `tests/test_restoring.py`, `test_a_restore_that_stopped_while_it_let_producers_go_on_lets_the_rest_go_next_time`.

**Cost:** Two more small writes in each restore.
