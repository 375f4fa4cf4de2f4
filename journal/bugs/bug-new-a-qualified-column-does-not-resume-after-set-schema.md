# A query with `schema.table.column` does not resume after `SET SCHEMA`

**Found by:** a model that read the fixes of subscribers and transactions, and tested them from outside.

**Showed as:** The subscriber was told that its relation does not exist.

**Cause:** `first_in_schema` goes by the relation's present schema, even with the names of an earlier time.

**Fix:** None yet. There was no time to try one.

**Test:** The last in `tests/known_bugs/test_reconnected_names.py`, which is expected to fail.

**Cost:** None yet.
