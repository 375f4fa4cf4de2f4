# An aggregate sorted `regclass` by name

**Showed as:** `min`, `max`, and `ORDER BY` in an aggregate or a window gave other answers than PostgreSQL for `regclass` and its kin.

**Cause:** Such a value is held as its name, and only comparisons and a query's own `ORDER BY` took its number.

**Fix:** These take its number too. `min` and `max` give that number, as in PostgreSQL. `array_agg(DISTINCT ...)`, `mode` and `percentile_disc` work on the numbers, and their results are named again.

**Test:** `test_aggregates_and_windows_sort_references_by_number` in `tests/clients/test_catalog_queries.py`.

**Cost:** `json_agg(DISTINCT ...)` of one is refused, for `to_json(array_agg(DISTINCT ...))`.
