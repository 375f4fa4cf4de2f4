# Filtering inside a join broke a view whose key could be NULL

**Showed as:** The view was refused, with an error about NULLs in a column that could have none
([193](../193-what-did-independent-searches-find.md)).

**Cause:** Once filters ran inside the join ([230](../230-where-does-a-shared-joins-filter-run.md)), they met rows with NULL keys,
which no pair has.

**Fix:** A side's filter allows for NULL keys.

**Test:** `tests/queries/test_random_sql.py`, `test_what_was_found_stays_fixed`. Its cases are
`a-filtered-join-key-may-be-null-on-one-side.slt` and `a-side-may-have-null-keys-that-no-pair-has.slt`.
