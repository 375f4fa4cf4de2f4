# A write that joins drew one random number for all rows

**Showed as:** `DELETE ... USING ... WHERE random() < 0.5` deleted all the rows or none
([193](../193-what-did-independent-searches-find.md)).

**Cause:** The rows shared one draw.

**Fix:** Each row has its own.

**Test:** `tests/transactions/test_transactions.py`, `test_a_write_that_joins_draws_at_random_for_each_row`.
