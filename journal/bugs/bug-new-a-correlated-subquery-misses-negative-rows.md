# A correlated subquery misses outer rows while a count is negative

**Showed as:** With the row `(1, 3)` and a retraction of `(1, 4)` in `t (f, i)`, `(SELECT count(*) FROM u WHERE u.i < t.f)`
was 0 for the first, whatever `u` held. A view could also differ from its query, whose plan has `now()` as a constant.

**Cause:** Such a subquery is computed for the distinct values of `f`. A value whose counts did not add up to more than
zero was not among them.

**Fix:** Those values are taken from the outer relations without their signs (`Origin::Unsigned`).

**Test:** `crates/sql/tests/sql/negative.rs`, `a_negative_row_does_not_take_a_subquerys_value_from_another_row` and
`a_correlated_subquery_sees_an_outer_row_whose_count_is_negative`.

**Cost:** A view that needs those values keeps one more copy of each outer table that has no primary key, and of each
outer view that does not end in a reduction. One whose subquery is correlated only by equalities, and can't fail, does not.

**Later:** The signs below an outer join, an `EXISTS` or a window decide which rows it gives, so they can't be dropped there,
and a negative row still hid a value. They are now dropped above it (`Top::drops_signs`;
`a_negative_row_on_a_padded_side_does_not_take_a_subquerys_value` and
`a_negative_row_takes_no_subquerys_value_above_any_join_or_a_window`). Such a view keeps a copy of that operator's rows, in
the columns that the query uses, and not of the tables below it.

Whether a row has a match in a join of more than equalities was found in the same way, from the distinct values of the
columns that decide it. So a negative row made another one fail an `EXISTS`, or be both matched and padded. That side now
loses its signs first (`a_negative_row_does_not_take_a_match_from_another_row`). Unless its rows are known to be unique, as
by a primary key, the view keeps up to two more copies of it.
