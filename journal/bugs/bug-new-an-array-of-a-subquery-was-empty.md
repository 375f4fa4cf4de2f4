# An array of a subquery about the catalog was always empty

**Showed as:** `SELECT ARRAY(SELECT tablename FROM pg_tables)` gave `{}`, whatever tables there were.

**Cause:** psql uses that form only for things that Deltrie does not have, so every such array was replaced by an empty one.

**Fix:** It is replaced only if the subquery reads a table that is always empty, or is one of psql's. Any other is refused.

**Test:** `tests/clients/test_catalog_queries.py`, `test_an_array_of_a_subquery_that_has_rows_is_not_taken_for_empty`.

**Cost:** A tool that lists a key's columns in this way gets an error, where it was told that the key had none.
