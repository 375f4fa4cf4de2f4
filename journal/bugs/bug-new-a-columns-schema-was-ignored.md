# The schema before a column's table was ignored

**Found by:** a model that reviewed the resolver of names.

**Showed as:** `DELETE FROM public.orders WHERE EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = public.orders.id)` deleted every row. Views were wrong alike.

**Cause:** A scope knew a table by its bare name, so both sides were the inner table's column.

**Fix:** Each item of `FROM` keeps its relation, and the nearest one in that schema is chosen. A view's tables may move, so a view goes by how their names are written. It is printed with an alias for the outer table.

**Test:** `test_a_schema_before_a_column_tells_tables_of_one_name_apart` in `tests/schemas/test_definitions.py`.

**Cost:** It holds from the cluster's second version. The upgrade builds such a view again, with other rows.
