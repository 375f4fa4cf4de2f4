# A time that was a parameter could not reach before an `ALTER`

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** `SUBSCRIBE t AFTER $1` got "cached plan must not change result type", where a literal worked.

**Cause:** The statement was described before its time was known.

**Fix:** A portal is described by its time. A driver that asks only about the statement, as asyncpg does, still needs a literal, and so does a table's former name.

**Test:** `tests/subscriptions/test_resuming_before_alters.py`.

**Cost:** None.
