# Catalog queries miss defaults, and print some arrays wrongly

**Shows as:** A column's `DEFAULT` is not shown by psql's `\d`, and `information_schema.columns.column_default` is NULL.
`array_append(ARRAY['t'::regclass], 't'::regclass)` has numbers in place of names. `ARRAY[ARRAY[1]]` is printed as `[[1]]`, and
not as `{{1}}`.

**Cause:** `introspection/views.sql` has constants for `column_default` and `atthasdef`, and `pg_attrdef` is empty. A `regclass` is
[followed](bug-127-to-regclass-gave-a-number.md) through a list of functions, which lacks `array_append`. Only arrays of one
dimension have a PostgreSQL type (`postgres/value.rs`).

**Left open:** No fix has been tried. The catalog's views need each default's text, and the two arrays could be refused. Until
then, take defaults from a dump's `CREATE TABLE`, and cast each `regclass` to `TEXT` before it goes into an array.

**Tests:** `tests/known_bugs/test_answers.py`, `test_the_catalog_shows_a_columns_default` and
`test_an_array_of_relations_is_shown_as_in_postgresql`, which are expected to fail.
