# A volatile function missed its own statement's rows

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** `INSERT INTO t VALUES (next()), (next())`, where `next()` reads `max(n) + 1` from `t`, gave 1 and 1. PostgreSQL gives 1 and 2.

**Cause:** A function is inlined, and so reads at its statement's time, which is what `STABLE` means.

**Fix:** A write is refused if it calls a `VOLATILE` function that reads its table, unless it inserts one row of `VALUES`.

**Test:** `test_a_volatile_function_that_would_have_to_see_its_own_statements_rows_is_refused` in `tests/queries/test_user_functions.py`.

**Cost:** An `UPDATE` of one row is refused too, until the function is declared `STABLE`.
