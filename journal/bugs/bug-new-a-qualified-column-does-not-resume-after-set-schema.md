# A query with `schema.table.column` does not resume after `SET SCHEMA`

**Found by:** a model that read the fixes of subscribers and transactions, and tested them from outside.

**Showed as:** The subscriber was told that its relation does not exist.

**Cause:** `first_in_schema` goes by the relation's present schema, even with the names of an earlier time.

**Fix:** It takes the name from the definition, as the lookup of the relation does.

**Test:** `test_a_subscriber_resumes_after_its_table_has_moved_to_another_schema` in `tests/subscriptions/test_reconnected_names.py`.

**Cost:** None.
