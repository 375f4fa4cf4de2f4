# A `LIMIT` that was computed twice cancelled other rows

**Showed as:** `t (a, b)` holds `(1, 1)`, `(3, 2)` and a retraction of `(2, 1)`. `SELECT b FROM t WHERE a > 0 ORDER BY b LIMIT 1`
gives 2, since the rows whose `b` is 1 cancel. It gave 1 as a `WITH` query that is used twice, or as the outer rows of a
correlated subquery. So did `DISTINCT ON`, `row_number()` and a view's `string_agg`. The uses of a `rank()` or a `WITH TIES`
could see different rows.

**Cause:** Such a part is copied. So that the copies choose the same rows, each broke ties by every column that the statement
uses, even one that only a filter below it reads. A rank has no ties to break, and each copy cancelled by the columns of its own use.

**Fix:** The copies of an operator share a number, and all go by just the columns that are read in or above one of them
(`sql::tree::copies`).

**Test:** `crates/sql/tests/sql/negative.rs`, `a_part_that_is_computed_twice_cancels_the_same_rows` and
`all_uses_of_a_rank_see_the_same_rows`.

**Cost:** Such views are planned differently (protocol 5), so they are computed again after an upgrade, and may break ties otherwise.
