# A restore went ahead over other rows

**Showed as:** It succeeded if the dumped table was empty, or the other rows were negative.

**Cause:** Only tables with rows to load were checked, and only for positive rows.

**Fix:** Every table is checked first, for rows of either sign (c57a5c8).

**Test:** `tests/loading/test_restoring.py`, `test_a_restore_is_refused_over_other_rows_of_either_sign`.
