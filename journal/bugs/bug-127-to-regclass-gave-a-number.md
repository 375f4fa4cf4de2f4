# to_regclass gave a number in place of the name

**Showed as:** `to_regclass('orders')::text` was `16416`. So was `'orders'::regclass`.

**Cause:** There is no `regclass` type, and its number stood for it everywhere.

**Fix:** In the outermost select list, and wherever it becomes a text, the name is looked up
(`gateway::introspection::names`). Such a value is followed through subqueries, and is compared by its number. The
catalog's own tables have numbers too, and a cast of an unknown name is an error.

**Test:** `tests/clients/test_catalog_queries.py`, `test_a_relation_or_a_type_is_shown_by_name_and_compared_by_number`.

**Cost:** A `*` or a set operation through which the value can't be followed is refused.

**Later:** In an array, and as an unqualified outer column of a subquery that reads a table, it was still a number. Arrays
are now followed too, and a table's columns are looked up (`test_a_relation_in_an_array_is_shown_by_name`). An array
that would have to be converted after it has left a subquery in `FROM` or `WITH` is refused. So is a cast of
`ARRAY[...]` or `array_agg` to text, which had brackets in place of braces.

An array that became a text, by a cast or in `concat`, was printed as `[1, 2]`. That is now refused by the value's type,
unless it is NULL (`test_no_array_is_printed_with_brackets`).
