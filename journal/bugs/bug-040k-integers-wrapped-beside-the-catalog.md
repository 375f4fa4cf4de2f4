# Integers wrapped in a query that touched the catalog

**Showed as:** `SELECT 9223372036854775807 + 1, current_user` gave a negative number (part of case 40k).

**Cause:** A query that named `pg_catalog`, or called a function such as `version()`, went whole to DataFusion's planner and its
rules.

**Fix:** Our own binder goes first. What is left to DataFusion gets our arithmetic, casts and functions. See
[180](../180-what-does-a-query-of-the-catalog-mean.md).

**Test:** `tests/queries/test_types.py`, `test_a_query_means_the_same_beside_the_catalog_or_the_version`.

**Cost:** Beside arrays or `::regclass`, decimal literals, intervals, `sum` and `avg` are refused.
