# A huge row in many indexes passed the memory limit

**Showed as:** A node of 512 MiB passed its limit with one row of 4 MB in 200 indexes, or one of 24 MiB in 24. A batch of 4 MB in
small rows did the same.

**Cause:** A write is admitted by its own size. Each index then takes a copy, and none was large enough to be failed for it.

**Fix:** An index's step is [refused the allocation](bug-new-a-view-of-huge-texts-passes-the-memory-limit.md) that is too much. That alone
left the node too full for deletes and scans. So once inserts have stopped, indexes and views may grow by only 4% of the limit, and then
the largest are emptied, if together they are over three times the tables.

**Test:** `tests/test_huge_rows.py`, `test_a_write_to_many_indexes_stays_within_the_memory_limit`.

**Cost:** The write is accepted, and some indexes are emptied until there is room. Reads that would have used them scan the table.
