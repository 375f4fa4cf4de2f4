# An aggregate of an empty table of the catalog had no row

**Showed as:** `SELECT count(*) > 0 FROM pg_trigger WHERE tgrelid = 't'::regclass` gave no row, and not false.

**Cause:** A `SELECT` from a table that is always empty is replaced by no rows. Only a bare `count` was spared that.

**Fix:** Any aggregate in the select list spares it (`gateway::introspection::rewrite`).

**Test:** `tests/clients/test_catalog_queries.py`, `test_an_aggregate_of_a_table_that_is_always_empty_has_a_row`.

**Later:** A `RIGHT` or `FULL` join of such a table, and a `HAVING` without keys, lost their rows in the same way
(`test_an_always_empty_table_does_not_empty_a_right_join_or_a_having`).
