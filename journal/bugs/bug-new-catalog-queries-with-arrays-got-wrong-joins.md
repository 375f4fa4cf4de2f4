# Beside an array, catalog queries got wrong subqueries and joins

**Showed as:** Two subqueries of one shape, such as two counts of `pg_class` with different filters, gave the same value. A correlated
`NOT IN` lost rows, `EXISTS` passed over an `OFFSET` or an aggregate, a `LEFT JOIN` lost matches, and `x NOT IN (1, NULL) OR ...` was true.
Of 1,766 random queries that were answered, 58 differed from PostgreSQL 15.

**Cause:** DataFusion plans such a query, and all but two of its optimizer's rules were on. Several act on false beliefs about NULLs and
constants. It also compares scans by name, and all our stages had one name.

**Fix:** It keeps only the rules that a query needs to run, and one of ours that folds constants (`gateway::introspection::rules`).
Correlated subqueries that it would make into the wrong join are refused. Each stage has its own name.

**Test:** `tests/clients/test_catalog_queries.py`, `test_beside_an_array_subqueries_and_joins_mean_what_they_do_in_postgresql` and
`test_beside_an_array_a_subquery_that_would_become_the_wrong_join_is_refused`.

**Cost:** Beside an array, a correlated subquery with `NOT IN`, `GROUP BY`, `HAVING`, `OFFSET` or a set operation is refused,
though some were answered rightly.
