# A transaction failed on a row that it had deleted

**Showed as:** After `DELETE FROM t WHERE d = 0`, a query of `10 / d` in the same transaction divided by zero (case 16, and part
of 40m).

**Cause:** A scan evaluated its filter on the stored rows before the transaction's own writes were added in.

**Fix:** No expression fails on a row that the transaction has removed.

**Test:** `tests/transactions/test_isolation.py`, `test_no_expression_fails_on_a_row_that_the_transaction_has_removed`.
