# A stopped table quoted a value to a user who could not read it

**Found by:** a model that used the product as its manual says.

**Showed as:** A user who could read only a view of counts was told the card numbers in the array that had stopped its table.

**Cause:** The reason for a stop is saved in the catalog, and every reader of every view was given it as it was.

**Fix:** The error says which table it may quote, as an expression's does, and the ports take its text out for a user who may not read that table. That also covers the reasons which earlier releases have saved.

**Test:** `test_a_stopped_table_quotes_no_value_to_a_user_who_may_not_read_it` in `tests/connectors/test_postgres_source_meanings.py`.

**Cost:** Such a user learns only that a table has stopped, whatever the reason.
