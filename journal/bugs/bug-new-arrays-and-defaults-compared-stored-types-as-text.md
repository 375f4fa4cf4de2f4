# Arrays and defaults compared stored types as text

**Found by:** a model that checked another fix.

**Showed as:** `fees @> '{9}'` was false for `{$9.00}`, and a generated column could take `greatest` of two sums of `money`.

**Cause:** The searches of arrays took any type of item, and only a view's objection was heeded.

**Fix:** Both are refused, except in what is saved.

**Test:** `test_nothing_looks_for_a_stored_type_by_its_text` and `test_nor_does_a_tables_definition_go_by_that_order` in `tests/connectors/test_postgres_source_types.py`
