# Groups came out in pieces, and a distinct count of no rows was one

**Showed as:** Past 8,192 rows, `GROUP BY` gave a group several times if its key was a constant on the padded side of an
outer join (case 91). `count(DISTINCT x)` was 1 under a filter `x = 9` that no row passed (case 124).

**Cause:** DataFusion took such columns for constant, and so for sorted, or for having one value.

**Fix:** Since c57a5c8 every aggregate, sort and window reads a stage, of which DataFusion knows only the columns. Now
its physical optimizer is also cut to three rules that use no belief about the rows (`sql::session::rules`), and we sort
a window's input ourselves. Queries about the catalog that DataFusion plans by itself, where groups broke past 256
rows, get the same stages, and lose the rule that answers from statistics.

**Test:** `crates/sql/tests/sql/values.rs`, `tables_of_several_batches_equal_postgresql`, and
`tests/clients/test_catalog_queries.py`, `test_groups_above_an_outer_join_are_whole`.

**Cost:** No join changes sides, no projection is folded into a join, and `LIMIT` stops a join or a `DISTINCT` only
between batches.
TPC-H's 22 queries at scale 0.1 took 5.2 s of CPU, against 4.9 s at c57a5c8 (one run of a development
build, with the extra scans of case 58c).
