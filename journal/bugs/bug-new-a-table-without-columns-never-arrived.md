# A table that was created with no column never arrived

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** It got its columns a moment later, and was never copied.

**Cause:** A table that could not be made counted as considered.

**Fix:** It stays a newcomer, and each review tries it again.

**Test:** `test_a_table_that_is_created_with_no_column_arrives_once_it_has_one` in `tests/connectors/test_postgres_source_names.py`.

**Cost:** One more query in each review while there is such a table.
