# ALTER was interpreted twice

**Found by:** a model that read the code of `ALTER`, and tried what it suspected from outside.

**Showed as:** After `ADD s TEXT DEFAULT 'old', ALTER s SET DEFAULT 'new'`, the old rows had 'new'. A column that was dropped, added and given a type in one statement got the dropped one's values.

**Cause:** The catalog applied the actions in order. What copied the rows read them again, by names, against the table as the last action left it.

**Fix:** The first gives each column a `Fill`, and the second only evaluates that. A fill is not stored, since the node that runs the statement also copies the rows.

**Test:** `test_a_migration_leaves_the_rows_that_it_does_in_postgresql` and `test_a_new_column_does_not_get_the_values_of_a_dropped_one` in `tests/schemas/test_altered_rows.py`.

**Cost:** One statement can't give a column a type twice, as in PostgreSQL. The fills are bound again for each part that is copied; that was not measured.
