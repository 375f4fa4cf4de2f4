# Two uses of one WITH query disagreed

**Showed as:** A `WITH ... LIMIT` that was used twice gave the id of one row and the name of another. `DISTINCT ON`,
`row_number()` and writes did the same (cases 05, 40a, 40b).

**Cause:** Each use was bound afresh, kept only its own columns, and so broke ties in its own way.

**Fix:** A `WITH` query is bound once. Its copies break ties by every column that any of them uses, and share their random draws.
See [175](../175-how-do-two-uses-of-one-query-agree.md).

**Test:** `crates/sql/tests/sql/answers.rs`, `a_subquery_keeps_its_order_and_all_its_uses_agree`;
`crates/sql/tests/sql/clauses.rs`, `all_uses_of_a_with_query_in_a_write_see_the_same_rows`.

**Cost:** A copied `LIMIT` with no order must see all rows, and a copied `random()` costs a sort.
