# AS OF read a table that its transaction had dropped

**Showed as:** After `BEGIN; DROP TABLE u; CREATE TABLE u (…)`, `SELECT * FROM u AS OF …` gave the old table's rows and columns.
After the commit it is an error, since the new table has no such past.

**Cause:** Only this kind of query was planned without the changes that wait for the commit.

**Fix:** It is planned with them, and refused if it names a relation that is not created yet.

**Test:** `tests/schemas/test_creates.py`, `test_a_table_that_a_transaction_has_replaced_has_no_past_in_it`.

**Cost:** None.
