# A huge row in many indexes passes the memory limit

**Showed as:** A node of 512 MiB passed its limit with one row of 4 MB in 200 indexes, or one of 24 MiB in 24.

**Cause:** A write is admitted by its own size. Each index then takes a copy, and none is large enough to be failed for it.

**Fix:** None yet. A write could be weighed with all the copies that will be made of it.

**Test:** `tests/known_bugs/test_memory.py`, `test_a_huge_row_in_many_indexes_stays_within_the_memory_limit`, which is
expected to fail.
