# ON CONFLICT yielded to a row that was gone

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** Under `REPEATABLE READ`, `DO NOTHING` passed over a key that another had deleted since the snapshot, and committed.

**Cause:** That level checks only the rows that are written.

**Fix:** A statement that may yield fails with 40001 if the rows under its keys have changed. We did not check all of the transaction's reads instead, since that would refuse any that had also read a busy table.

Our first try counted new rows too. A model that attacked it found nearly every such statement refused on a table that others insert into.

**Test:** `test_on_conflict_does_not_yield_to_a_row_that_is_gone` in `tests/transactions/test_isolation.py`.

**Cost:** One more read for such a statement. If its keys are not constants, any update or deletion in the table fails it.
