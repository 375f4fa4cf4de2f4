# A sink missed a column that was added again

**Found by:** a model that used sources and sinks as a carrier would.

**Showed as:** After `DROP kg, ADD kg bigint` at its destination, a sink said `running`, and every older row had NULL there.

**Cause:** A new writer compared the table only if its files had changed, and that statement rewrites nothing.

**Fix:** The digest that each commit records has the columns too.

**Test:** `test_it_is_filled_again_if_another_column_has_taken_the_name_of_one_of_its_own` in `tests/connectors/test_postgres_sink.py`.

**Cost:** The table is read once after any change to its columns, and once after the upgrade.
