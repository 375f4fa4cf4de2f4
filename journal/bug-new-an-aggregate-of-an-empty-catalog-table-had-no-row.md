# An aggregate of an empty table of the catalog had no row

**Showed as:** `SELECT count(*) > 0 FROM pg_trigger WHERE tgrelid = 't'::regclass` gave no row, and not false.

**Cause:** A `SELECT` from a table that is always empty is replaced by no rows. Only a bare `count` was spared that.

**Fix:** Any aggregate in the select list spares it (`gateway::introspection::rewrite`).

**Test:** `tests/test_catalog_queries.py`, `test_an_aggregate_of_a_table_that_is_always_empty_has_a_row`.
