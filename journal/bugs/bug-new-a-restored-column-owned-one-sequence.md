# A restored column owned only one of its sequences

**Found by:** the model that mended pg_dump, from the code.

**Showed as:** After a restore, `DROP TABLE` left a sequence behind that its column had owned.

**Cause:** A column's definition could name one sequence.

**Fix:** `OWNS SEQUENCE` can be repeated, and is printed for each.

**Test:** `test_a_column_owns_all_its_sequences_after_a_restore` in `tests/schemas/test_definitions.py`.

**Cost:** None.
