# to_regclass gave a number in place of the name

**Showed as:** `to_regclass('orders')::text` was `16416`. So was `'orders'::regclass`.

**Cause:** There is no `regclass` type, and its number stood for it everywhere.

**Fix:** In the outermost select list, and wherever it becomes a text, the name is looked up
(`gateway::introspection::names`). As a column of a subquery in `FROM` it is still a number.

**Test:** `tests/test_catalog_queries.py`, `test_a_relation_or_a_type_is_shown_by_name_and_compared_by_number`.
