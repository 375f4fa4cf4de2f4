# Conditions on counts missed a transaction's own writes

**Showed as:** `negative_rows` and filters on `_diff` were wrong after a write in the same transaction, and allowed write skew
under `SERIALIZABLE` ([193](193-what-did-independent-searches-find.md); case 120).

**Cause:** The condition was applied to parts of a row's count, and not to their sum.

**Fix:** It is applied to the sum.

**Test:** `tests/test_commits.py`, `test_a_condition_on_counts_sees_the_transactions_own_writes_added_in` and
`test_serializable_transactions_do_not_both_cancel_one_negative_row`.
