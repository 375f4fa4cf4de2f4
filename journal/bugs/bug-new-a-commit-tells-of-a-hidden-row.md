# A commit tells of a hidden row

**Found by:** a model that attacked [the barriers](../1210-what-may-pass-a-barrier.md).

**Showed as:** Of ten `SERIALIZABLE` transactions that each read a granted view for another `cents`, just the one failed whose value a new hidden row had.

**Cause:** The comparison passes the barrier of a view that joins, and the commit checks that scan against all of its table's changes.

**Fix:** None yet. The scan could be checked without the reader's comparisons, but a lookup through such a view would then conflict with every write to its table.

**Test:** `tests/known_bugs/test_hidden_rows_and_retractions.py`, expected to fail.
