# `count(DISTINCT)` could not go to disk

**Found by:** a model that tested the core from outside.

**Showed as:** SQLSTATE 53200 for 120 MiB of texts on a node of 320 MiB, though `SELECT DISTINCT` of them worked.

**Cause:** Each group kept its values in one set, and only whole groups are spilled.

**Fix:** Rows are first grouped by the keys and the value (`sql::logical_plan::distinct`). Counts, exact sums and extremes beside it are made up from those groups. With several distinct expressions, or a sum of floats, the set stays in memory. A model that attacked our first version found that it kept a `max` of texts for each value, was 15 times slower beside 80 other aggregates, and overflowed in a part of a sum that fits. So the parts must be few and of a fixed size, and those of sums are wider.

**Test:** `test_distinct_values_are_counted` in `tests/memory/test_spilling_queries.py`.

**Cost:** A second grouping. Its time was not measured.
