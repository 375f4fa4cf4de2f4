# A read missed a table that was being replaced

**Showed as:** While another session committed `DROP TABLE t; CREATE TABLE t ...`, a read of `t` failed with 42P01, though the name never
lacked a table.

**Cause:** A drop does not wait for readers. One that had been planned with the old table found its rows gone.

**Fix:** If the name stands for another relation by then, the error is 40001. A query that has given no row, and whose transaction
does not fix its time, starts again instead, up to four times, on either port (`gateway/src/replaced.rs`). A subscription still fails with 42P01.
A commit that writes to the old table [now gets 40001](bug-new-a-transaction-went-on-with-a-replaced-table.md).

**Test:** `tests/schemas/test_drops.py`, `test_a_transaction_that_has_lost_its_table_to_a_replacement_is_told_to_run_again` and the one after it.

**Cost:** Flight sends a query's schema only with its first row or its end.
