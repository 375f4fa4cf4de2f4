# A DISTINCT aggregate came in a hash table's order

**Showed as:** Equal sets gave different texts in `string_agg(DISTINCT ...)`.

**Cause:** Without `ORDER BY` it was given no order.

**Fix:** Its argument is its order.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the queries with `string_agg(DISTINCT`.
