# A `LIMIT` that is computed twice cancels other rows

**Shows as:** `t (a, b)` holds `(1, 1)`, `(3, 2)` and a retraction of `(2, 1)`. `SELECT b FROM t WHERE a > 0 ORDER BY b LIMIT 1`
gives 2, since the rows whose `b` is 1 cancel. It gives 1 as a `WITH` query that is used twice, or as the outer rows of a
subquery that is correlated by more than equalities. So does a `LIMIT` in a `LATERAL` subquery there. A view and its one-off
query agree with each other, but not with the same query over a materialized view of the inner part. It takes a negative count.

**Cause:** Such a part is copied. So that the copies choose the same rows, each breaks ties by every column that the statement
uses (`sql::tree::copies`), even one that only a filter below it reads. Rows that differ in such a column no longer cancel.

**Left open:** A fix must break ties only by the columns that are used above some copy. None has been tried. Until then, give the
inner part a materialized view of its own, or cancel the negative row.

**Test:** `tests/known_bugs/test_answers.py`, `test_a_limit_that_is_computed_twice_cancels_the_same_rows`, which is expected to fail.
