# A subquery of two rows gave the greatest

**Showed as:** In a query about the catalog that DataFusion plans, `(SELECT relname FROM pg_class)` was a value and not an error.

**Cause:** DataFusion correlates a subquery only if it aggregates, so `max` was put around its column.

**Fix:** A copy of the subquery counts its rows, and more than one is an error for the row that asks.

**Test:** `tests/clients/test_catalog_queries.py`, `test_a_subquery_that_stands_for_one_value_may_not_have_two_rows`.

**Cost:** Such a subquery runs twice, and counts twice towards the size of the plan.
