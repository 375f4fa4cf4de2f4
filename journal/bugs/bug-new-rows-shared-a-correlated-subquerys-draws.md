# Rows shared a correlated subquery's draws

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** `SELECT (SELECT nextval('s') WHERE parcels > 0) FROM orders` gave one value to all orders with the same `parcels`. So did `gen_random_uuid()`, and `LATERAL`.

**Cause:** A correlated subquery runs once for each distinct value that it is given. The manual admitted that of `random()` alone.

**Fix:** If a subquery draws values, the outer rows are numbered, and the number is one more of the values that it is given (`Tree::told_apart_for`). A condition is no longer lifted above a draw.

Our first try numbered the rows anew for each subquery, which copied all the earlier ones. A model that attacked it found two calls of `nextval` refused, and seven random picks too complex.

**Test:** `test_a_correlated_subquery_draws_anew_for_each_row` in `tests/schemas/test_sequence_calls.py`.

**Cost:** Such a query sorts its outer rows, and runs the subquery for each, as PostgreSQL does. No materialized view can draw, so no plan of one changes.
