# A recursive view's subquery could not compute

**Found by:** a model that tested views and queries from outside.

**Showed as:** `CREATE` refused `(SELECT sum(qty * 2) FROM parts WHERE whole = n)` in a recursive term, for using the recursive rows "other than in equalities".

**Cause:** A subquery that can fail is computed only for the values that outer rows have. That takes a reducer of the working rows, which a view's step can't have.

**Fix:** There it is computed for all of its own rows, as a join to it would be.

**Test:** `tests/queries/test_ties_and_draws.py`, `test_a_recursive_views_subquery_on_an_equality_may_compute`.

**Cost:** such a view fails for a row that makes the subquery fail, even if the recursion never reaches it. Its one-off query does not.
