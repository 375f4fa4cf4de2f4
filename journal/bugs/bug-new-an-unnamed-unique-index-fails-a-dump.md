# An unnamed UNIQUE index fails a dump

**Found by:** the model that wrote a test of dumps with constraints that are not enforced.

**Showed as:** After `CREATE UNIQUE INDEX ON u (a)`, `deltrie dump` saves the rows, and fails since the index could not be restored.

**Cause:** `sql::with_name` gives such a statement its index's name, and does not expect the word `UNIQUE`.

**Fix:** It passes over that word too.

**Test:** `tests/schemas/test_unnamed_indexes.py`.

**Cost:** None.
