# An as-of join broke ties by text

**Found by:** a model that tested views and queries from outside.

**Showed as:** Of two `NUMERIC` prices since the same day, 9.50 and 10.25, a sale got 10.25. The manual promises the least. So it was for every type that is held as its text, and for intervals.

**Cause:** Copies of a ranking agree by sorting ties by their columns, and did so by the bare columns.

**Fix:** They sort by the sort keys, and then by the spellings. It is the rule `TiesBySortKeys`, since a saved view may now take another row.

**Test:** `tests/queries/test_ties_and_draws.py`.

**Cost:** one more stored key for each such column of a ranking that has copies. We did not time it.
