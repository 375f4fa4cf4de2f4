# A window held thousands of large rows

**Found by:** a model that loaded, restarted and failed over small nodes with rows of several sizes.

**Showed as:** A view with `lag` over rows of 100 kB or 3 MB "has outgrown a node's memory" while it was built, on nodes of 320 MiB.

**Cause:** A stretch moved on by up to 4,096 rows, whatever their size. And once a node passed 75%, a view counted as having exploded by all its bytes, though nearly all were on disk. One worker has a whole partition, so that was easily three times its part of the tables.

**Fix:** A stretch moves on by at most 2 MiB, or by what it holds. While a worker can spill, a view is blamed only for what it has in memory, and may have more if the tables' rows are large.

**Test:** `test_a_window_over_large_rows_holds_only_a_few_of_them` in `tests/memory/test_large_rows.py`.

**Cost:** A view that explodes may use up its allowance on disk before it is emptied.

**Since then:** A stretch handed on the rows that were its last at any time that it replayed. If each tick had appended one row, that was all of them: with rows of 2 MiB its size went 1, 2, 4, 8, 14, 28. [Such a span is now cut](../1072-what-may-a-build-hold.md#large-rows-that-came-one-at-a-time).

**Still open:** That is not always enough. With a release build on busy cores, `tests/known_bugs/test_held_rows.py` failed 2 runs of 7. The cause was not traced.
