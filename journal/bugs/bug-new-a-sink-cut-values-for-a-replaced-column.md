# A sink cut values for a column that had been replaced

**Found by:** a model that tested connectors from outside.

**Showed as:** A column in PostgreSQL was given a narrower type by adding one, dropping the old and renaming the new. The running sink then rounded its values in silence.

**Cause:** The sink reads the types when it connects, and connected again only if the table had a new file. Such a change makes none.

**Fix:** The statement that records the sink's time also requires the same columns. It runs last in each transaction, when the sink's lock keeps them from changing.

**Test:** `test_a_column_that_is_replaced_by_one_that_cuts_gets_no_value` in `tests/connectors/test_postgres_sink.py`.

**Cost:** A look at `pg_attribute` in that statement, which was not timed. After any change to the table's columns the sink shows an error for a moment, and connects again.
