# A parameter became SQL in a query about the catalog

**Showed as:** A value with `\'` in it changed the query, if that also used something that only the planner for tools
has, such as `::regtype`.

**Cause:** Rewriting printed parts of the query and parsed them again. The printer takes some quotes for escaped ones.

**Fix:** Only fixed templates are parsed, and parts of the query are put into them as trees.

**Test:** `tests/clients/test_catalog_queries.py`, `test_a_parameter_never_becomes_sql`.
