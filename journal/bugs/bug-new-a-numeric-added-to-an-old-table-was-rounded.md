# A NUMERIC that was added to an old table was rounded

**Found by:** a model that tested upgrades from outside.

**Showed as:** In a column that was added to a table of edition 1, 0.000000000000000025 was stored as 0.

**Cause:** A table's edition says what all its types mean, and in the first a `NUMERIC` is a `DECIMAL(38, 16)`.

**Fix:** `ADD COLUMN` and `ALTER COLUMN TYPE` refuse that. An edition for each column would have changed the stored format.

**Test:** `test_an_old_table_gets_no_new_numeric_that_rounds` in `tests/schemas/test_altered_rows.py`.

**Cost:** Such a migration must give a precision.
