# A prepared query gave values under the wrong names

**Showed as:** After a view was made again with its columns in another order, a prepared `SELECT *` went on under the
old names.

**Cause:** Only the columns' types were compared.

**Fix:** Names are compared too, and a change gives 0A000, as in PostgreSQL.

**Test:** `tests/transactions/test_commits.py`, `test_a_prepared_query_is_refused_once_its_columns_have_other_names`.
