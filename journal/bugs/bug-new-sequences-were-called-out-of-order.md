# Sequences were called out of order

**Found by:** a model that compared everyday scripts with PostgreSQL.

**Showed as:** `setval` ran in a branch that was not taken. `INSERT ... ORDER BY` numbered its rows at random. `currval` gave every row the last one's value.

**Cause:** Each call was evaluated for a whole batch, below its expression and before the sort.

**Fix:** A call has the guard that subqueries have. Rows are sorted before outputs that use a sequence. If two calls share a sequence, rows pass them one at a time.

**Test:** `test_sequences_give_the_values_that_they_give_in_postgresql` in `tests/schemas/test_sequences.py`.

**Cost:** A second sort, and slower statements where calls share a sequence; neither was measured. Among more than 64 calls in one operator, `nextval` has no guard and skips values.
