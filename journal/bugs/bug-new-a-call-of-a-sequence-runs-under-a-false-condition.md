# A call of a sequence runs under a false condition

**Found by:** a model that attacked the fixes of transactions and SQL.

**Showed as:** `SELECT 1 FROM (SELECT setval('s', 1)) q WHERE NOT EXISTS (SELECT FROM t)` sets the sequence though `t` has rows.

**Cause:** PostgreSQL tests a condition that uses no column first, and then runs nothing below it. Here it is a join, which runs both sides. [Calls whose values are not used](bug-new-an-unused-call-of-a-sequence-was-left-out.md) used to be left out, which hid this form of it.

**Fix:** None yet. There was no time to try one. We kept the other fix, since it mends the plainer statement.

**Test:** `tests/known_bugs/test_guarded_calls.py`, which is expected to fail.

**Cost:** None yet.
