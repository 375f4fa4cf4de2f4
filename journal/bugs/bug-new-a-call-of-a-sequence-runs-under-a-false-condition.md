# A call of a sequence runs under a false condition

**Found by:** a model that attacked the fixes of transactions and SQL.

**Showed as:** `SELECT 1 FROM (SELECT setval('s', 1)) q WHERE NOT EXISTS (SELECT FROM t)` sets the sequence though `t` has rows.

**Cause:** PostgreSQL tests a condition that uses no column first, and then runs nothing below it. Here it is a join, which runs both sides. [Calls whose values are not used](bug-new-an-unused-call-of-a-sequence-was-left-out.md) used to be left out, which hid this form of it.

**Fix:** Of 30 forms that we then ran beside PostgreSQL, 11 set a sequence that it leaves alone, among them `SELECT (SELECT setval(...)) FROM empty`. What it skips there follows from its plan, so we don't imitate it. `setval` is refused below a filter, below a `LIMIT` of several rows (which a model that attacked the fix found), and on one side of a join whose other side may be empty (`sql::bind::sequence`). `nextval` only skips a value there, and is left as it was.

**Test:** `test_a_setval_that_postgresql_would_skip_is_refused` in `tests/schemas/test_sequence_calls.py`. The next one has the usual forms, which still work.

**Cost:** Such statements are refused even when the table beside them has rows. So is a `setval` among the values of an `ON CONFLICT`, and in some `LATERAL`s.
