# A small batch retracts more than fits in memory

**Found by:** a model that attacked the fix for large rows from outside.

**Showed as:** A batch of 1 kB that replaced 150 rows of 3 MB took a node of 320 MiB to about 600. Rows of 1 MB did so before that fix too.

**Cause:** A write is admitted by its own size, and its tick holds the retractions of all the rows that it replaces. That was read from the code.

**Fix:** A node estimates what a write replaces from the chunks' summaries of its own shards (`node::write::replaced`), and only for a table whose rows may be much larger than the write's. If that is over a sixteenth of `--memory` beyond the write's own size, the write is staged in parts. Smaller ones count it against their tick, so that many of them can't do together what one did.

We thought of sending the retractions to disk instead. But a tick is one record of the log, which every copy holds whole, and so does a recovery.

At first such a write was always staged, which takes its whole table. A model that attacked the fix showed that two commits of different keys then deadlocked. It now goes in one tick, as before, if another transaction has locked some keys.

**Test:** `test_small_batches_replace_large_rows_within_memory` and `test_writes_that_replace_large_rows_wait_only_for_their_own_keys` in `tests/memory/test_large_rows.py`.

**Cost:** A write to such a table first asks the workers, which was not timed. The table's other writers wait for a staged one.

**Since then:** [All owners are asked](../1070-who-knows-what-a-write-replaces.md), and such a write is staged beside other keys' locks, and for a source too.

**Still open:** Read from the code: a row counts as the average of its chunk, so rows of under 512 KiB among many small ones are underestimated.
