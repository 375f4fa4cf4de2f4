# Two creators of a sequence got one value

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** Two sessions ran `CREATE SEQUENCE IF NOT EXISTS s` and `nextval`. Both got 1, and both committed.

**Cause:** A commit skips an `IF NOT EXISTS` whose name has been taken, unless the transaction has written rows.

**Fix:** A value drawn from its own sequence counts as a write.

**Test:** `test_two_that_create_one_sequence_do_not_both_keep_its_first_value` in `tests/schemas/test_sequence_calls.py`.

**Cost:** The later one gets 40001.
