# ALTER, COPY and UPDATE called sequences out of order

**Found by:** a model that tested transactions and SQL from outside. We then found it in `COPY`.

**Showed as:** With `id DEFAULT nextval('s')` and `code DEFAULT 'X' || currval('s')`, every row got the code of its batch's last row. `SET b = currval('s'), a = nextval('s')` gave `b` the value before.

**Cause:** `ALTER` and `COPY` each computed one whole column after another. `UPDATE` called in the order of its text.

**Fix:** The first two share `evaluate_in_order`, which goes row by row if calls depend on each other. Assignments are bound in the order of the table's columns.

**Test:** `test_alter_and_copy_fill_columns_row_by_row` and `test_an_update_calls_in_the_order_of_its_tables_columns` in `tests/schemas/test_sequence_calls.py`.

**Cost:** Such defaults are slower. That was not measured.
