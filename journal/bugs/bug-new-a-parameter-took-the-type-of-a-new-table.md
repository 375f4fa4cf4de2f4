# A parameter took the type of a new table

**Showed as:** A statement was prepared, and its table was then made again with another type. `DELETE ... WHERE a = $1` with 1.5 removed
the row with 2, once `NUMERIC` had become `INTEGER`. A binary `BIGINT` was stored in a `TIMESTAMP` as microseconds. PostgreSQL deletes
nothing, and refuses the second.

**Cause:** Planning again chose new types for the parameters that the client had left open. The client went on sending the types that it had
been told, and its values were cast to the new ones.

**Fix:** If planning would change a parameter's type, the statement is planned with the types that the client was told, as in PostgreSQL.
Text stays open, since it is read as a quoted literal is.

**Test:** `tests/transactions/test_commits.py`, `test_a_parameter_keeps_its_type_when_its_table_is_made_again`.

**Cost:** Such a statement must be prepared again to take values that only the new type holds.
