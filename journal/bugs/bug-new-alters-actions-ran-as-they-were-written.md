# ALTER's actions ran as they were written

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** `ALTER a SET DEFAULT 5, ALTER a DROP DEFAULT` left no default, where PostgreSQL leaves 5.

**Cause:** PostgreSQL takes rules away first, then changes types, and then does the rest.

**Fix:** So do we. Columns are still added and dropped as written, and their own actions stay in place.

**Test:** `test_a_new_default_comes_after_the_other_actions_of_its_statement` in `tests/schemas/test_altered_rows.py`.

**Cost:** None.
