# Catalog queries missed defaults, and followed DataFusion's rules

**Showed as:** A column's `DEFAULT` was not shown by psql's `\d` or in `information_schema`. `ARRAY[ARRAY[1]]` was printed as `[[1]]`.
`array_remove(a, NULL)` was NULL, `a[-1]` was the last item, `indkey[0]` was NULL, `'{a,b}'::text[]` had one item, and
`EXCEPT ALL` did not count. Of 425 expressions that were put to PostgreSQL 15 too, 68 differed.

**Cause:** The catalog's views had constants for defaults. A query that uses arrays is planned by DataFusion, and whatever
the engine could not replace in that plan was left to DataFusion's rules.

**Fix:** `pg_attrdef` has the defaults. Functions of arrays are our own (`introspection/arrays.rs`), and a function that has not been
replaced is refused. So are nested arrays, rows, and the casts, set operations and uses of `IN` that DataFusion gets wrong.
`quote_ident`, `format_type`, `current_schemas`, `parse_ident` and `has_table_privilege` were mended too. `indkey` is shown as `2 1`,
and a `regnamespace` by its name.

**Test:** `tests/clients/test_catalog_queries.py`, `test_the_catalog_shows_a_columns_default`, `test_the_columns_of_an_index_are_shown_as_a_vector`,
`test_beside_an_array_an_expression_means_what_it_does_in_postgresql` and `test_beside_an_array_what_would_differ_is_refused`.

**Cost:** Some queries that were answered rightly are refused, such as `1 < ANY (a)` or `extract(year ...)` beside an array, and `*` over a join of `pg_index` by `USING`. A default is
shown as it was written, where PostgreSQL adds casts and parentheses. `pg_relation_size` is NULL, as the other sizes are, and not 0.
