# A vector that was cast to an array started at 1

**Showed as:** `k[1]` gave the first key column, where PostgreSQL gives the second, if `k` was `indkey::int2[]` in a subquery or under `coalesce`.

**Cause:** An array's value has no bounds. Only the expression of the cast said that it starts at 0.

**Fix:** Once a query has cast a vector, a position in an array of that type is refused, unless the array is that cast, a literal or a catalog table's own column. To follow the cast through subqueries would have missed unions, groups and `CASE`.

**Test:** `test_no_position_is_guessed_in_an_array_that_was_cast_from_a_vector` in `tests/clients/test_catalog_queries.py`.

**Cost:** Such a query is refused for another computed `int2[]` too. The array is still printed without `[0:1]=`.
