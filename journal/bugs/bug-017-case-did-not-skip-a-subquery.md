# CASE did not keep a subquery from being evaluated

**Showed as:** `CASE WHEN b <> 0 THEN (SELECT a / b ...) END` divided by zero. `FILTER`, `HAVING` and `ON CONFLICT` protected no
better (cases 17, 40m).

**Cause:** A subquery becomes a join below the expression, so it met every row.

**Fix:** The condition becomes one more outer column, and whatever can fail in the subquery is NULL unless it holds. It is not
exact for one side of a join's equality, nor in very large trees. See [176](../176-how-does-case-skip-a-subquery-that-is-a-join.md).

**Test:** `crates/sql/tests/sql/answers.rs`, `a_subquery_fails_only_for_rows_that_evaluate_it`; `crates/sql/tests/sql/clauses.rs`,
`do_update_evaluates_its_subqueries_only_for_rows_that_it_updates`.
