# Each change of the catalog logged all of it

**Showed as:** A thousand empty tables filled nodes of 512 MiB. So did a reader who changed its own password 1,500 times, which
stopped all inserts (cases 04a, 04b).

**Cause:** Each change put the whole catalog in the consensus log, whose last 2,500 entries were in memory.

**Fix:** The catalog is named entries, and a change is only the entries that it writes. See
[191](../191-what-does-a-catalog-change-cost.md).

**Test:** `tests/schemas/test_catalog.py`, `test_a_change_logs_its_own_size_however_large_the_catalog_is`.

**Cost:** The consensus log's format has changed.
