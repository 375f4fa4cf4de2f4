# A sink's second snapshot emptied other tables

**Found by:** a model that read the fixes of sinks and tested them from outside.

**Showed as:** After one row of its table had been edited, the sink filled that again, and so deleted all rows that referred to it with `ON DELETE CASCADE`.

**Cause:** A snapshot begins with `DELETE`.

**Fix:** It is refused while the table has rows and such a foreign key.

**Test:** `test_it_does_not_fill_its_table_again_if_that_would_empty_another` in `tests/connectors/test_postgres_sink.py`.

**Cost:** Such a sink waits for its owner. To write only the difference would spare that.
