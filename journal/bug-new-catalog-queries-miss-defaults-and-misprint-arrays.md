# Catalog queries miss defaults, and print some arrays wrongly

**Shows as:** A column's `DEFAULT` is not shown by psql's `\d`, and `information_schema.columns.column_default` is NULL.
`ARRAY[ARRAY[1]]` is printed as `[[1]]`, and not as `{{1}}`. `array_remove(a, NULL)` is NULL, where PostgreSQL gives `a` without its NULLs.

**Cause:** `introspection/views.sql` has constants for `column_default` and `atthasdef`, and `pg_attrdef` is empty. Only arrays of one
dimension have a PostgreSQL type (`postgres/value.rs`). Functions of arrays are DataFusion's.

**Fixed in part:** Once a `regclass` was [allowed in arrays](bug-127-to-regclass-gave-a-number.md), `array_append` showed its number. That,
its kin, and nested arrays of them are refused again (`test_a_relation_in_an_array_is_shown_by_name`), also where they would only be compared.

**Left open:** No fix has been tried for the rest. The catalog's views need each default's text, and nested arrays could be refused. Until
then, take defaults from a dump's `CREATE TABLE`.

**Tests:** `tests/known_bugs/test_answers.py`, `test_the_catalog_shows_a_columns_default`,
`test_removing_null_from_an_array_leaves_the_rest` and
`test_a_nested_array_is_shown_as_in_postgresql`, which are expected to fail.
