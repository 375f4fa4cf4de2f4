# An UPDATE that moved a row onto another's key swallowed that row

**Showed as:** The statement succeeded, and the table had one row fewer (case 40n).

**Cause:** The moved row was written as an upsert, which replaces the row with its key.

**Fix:** The new keys are checked first. One that is taken is SQLSTATE 23505, and nothing changes.

**Test:** `tests/transactions/test_isolation.py`, `test_an_update_never_moves_a_row_onto_another` and
`test_on_conflict_moves_a_row_only_to_a_free_key`.
