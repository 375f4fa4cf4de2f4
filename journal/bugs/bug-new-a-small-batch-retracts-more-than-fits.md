# A small batch retracts more than fits in memory

**Found by:** a model that attacked the fix for large rows from outside.

**Showed as:** A batch of 1 kB that replaced 150 rows of 3 MB took a node of 320 MiB to about 600. Rows of 1 MB did so before that fix too.

**Cause:** A write is admitted by its own size, and its tick holds the retractions of all the rows that it replaces. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_small_batch_replaces_large_rows_within_memory` in `tests/known_bugs/test_large_rows.py`, which is expected to fail.

**Cost:** None yet.
