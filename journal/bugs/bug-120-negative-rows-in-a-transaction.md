# `negative_rows` showed what its transaction had deleted

**Showed as:** In a transaction, each row that it had removed was listed as negative.

**Cause:** The filter on the count was applied before the transaction's own writes.

**Fix:** Since c57a5c8, it is applied to the sum of both.

**Test:** `tests/transactions/test_commits.py`,
`test_a_condition_on_counts_sees_the_transactions_own_writes_added_in`.
