# The catalog misdescribed texts, users and tables

**Showed as:** `\d` and `information_schema` called a `VARCHAR(10)` or a `CHAR(3)` a `text` with no length, and gave integers no precision.
`pg_stat_user_tables` listed no table, `pg_authid` listed a user `postgres`, and `pg_size_pretty` was always NULL. JDBC could not list the
columns of a table that has an `INTERVAL`.

**Cause:** A column's type was taken from how it is stored. The rest were constants, or rows that a library had taken from another database.

**Fix:** A table's columns have their declared types, and the rest is made from our own catalog. JDBC's test for a type of array is understood.

**Test:** `tests/clients/test_catalog_queries.py`, `test_the_catalog_shows_the_types_that_a_table_was_given` and
`test_the_catalog_describes_this_cluster_and_no_other`.

**Cost:** None.
