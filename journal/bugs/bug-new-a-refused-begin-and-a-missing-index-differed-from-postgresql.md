# A refused BEGIN and a missing index differed from PostgreSQL

**Showed as:** After `SELECT …; BEGIN ISOLATION LEVEL SERIALIZABLE` was refused, the connection was in a failed transaction,
where PostgreSQL leaves it idle. `DROP INDEX` of a missing index gave 42P01, where PostgreSQL gives 42704.

**Cause:** `BEGIN` opened its block before it checked its modes. An index was looked up like any relation.

**Fix:** The modes are checked first, and a missing index has its own SQLSTATE.

**Test:** `tests/schemas/test_creates.py`, `test_savepoints_and_default_modes_answer_as_in_postgresql`.

**Cost:** None.
