# A key from a sequence was said to exist

**Found by:** a model that tested the core from outside.

**Showed as:** `INSERT INTO t (n, _diff) VALUES (7, 2)` into an empty table with a `SERIAL` primary key failed with "Key (id)=(1) already exists".

**Cause:** Such a key makes the write conditional, which takes only counts of 1.

**Fix:** Another count for a key that nobody knows yet has no meaning, and is refused as such. We first refused any `_diff` there, but a test relies on one of 1. `INSERT` and `COPY` share the rule (`Relation::needs_new_keys`).

**Test:** `test_a_row_with_a_count_must_give_its_own_key` in `tests/schemas/test_sequences.py`.

**Cost:** A look at each inserted row's count.
