# No index can be built on wide rows that exceed memory

**Found by:** a model that tested storage and memory from outside.

**Showed as:** `CREATE INDEX` on rows of 1 KiB failed with 53200 on an idle node, as did each view that keeps the rows.

**Cause:** `Passes::begin` sizes a pass by rows and time. What it makes waits in `Shards::pending`, which can't go to disk. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_an_index_can_be_built_on_wide_rows_that_exceed_memory` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
