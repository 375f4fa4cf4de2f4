# A table made of a query rounded later writes

**Found by:** a model that used Deltrie with dbt.

**Showed as:** An incremental model whose rate went from 0.2 to 0.19 stored 0.2, 0.4 and 0.8 for 0.19, 0.38 and 0.76.

**Cause:** `CREATE TABLE AS` declared a computed column with the digits that its first expression happened to need.

**Fix:** Such a column is a plain `NUMERIC`, as in PostgreSQL.

**Test:** `test_a_table_made_of_a_query_does_not_round_what_is_written_later` in `tests/schemas/test_altered_rows.py`.

**Cost:** A `NUMERIC` is slower than a `DECIMAL(p, s)`; that was not measured here. Tables that exist keep their types.
