# A whole row of a subquery was NULL

**Showed as:** `row_to_json(s)` of `(SELECT u.name, c.id FROM cards c LEFT JOIN users u ...) s` was NULL where the join found no user, though the subquery had a row.
Five views of a real application were wrong. Likewise `to_json(s)` of `(SELECT x FROM unnest(a) x) s` gave the item, and not an object, and that of
`generate_series(1, 2) s` gave an object, and not the number.

**Cause:** The binder notes of a column that an outer join may pad it, or that it is all of a function's row. A subquery passes its columns on as they are, and the notes went with them.

**Fix:** Each item of `FROM` starts its columns' notes afresh.

**Test:** `tests/queries/test_real_views.py`, `test_a_whole_row_does_not_depend_on_how_its_subquery_made_its_columns`. The random tester had no whole rows, and now has.

**Cost:** None.
