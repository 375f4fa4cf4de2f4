# CREATE TABLE AS lost its columns' declared types

**Found by:** a model that read the code of transactions.

**Showed as:** A copy of a table took values that its columns' domains refuse.

**Cause:** The new columns' types came from the query's result, which knows only how values are held.

**Fix:** An output that is a table's column gets the type that this was declared with: its domain, its length and its precision. That is not done for a table of an earlier edition, where the same words meant another type.

A model that attacked our first try found that it passed over a cast which changes no value, and that an outer join of a domain that is `NOT NULL` failed. Both now get the plain type, as does all of a query that names a plain view.

**Test:** `test_a_table_that_is_made_from_a_query_keeps_its_columns_declared_types` in `tests/queries/test_user_types.py`.

**Cost:** The copy depends on the domain.
