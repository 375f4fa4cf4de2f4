# A restore reported success and restored nothing

**Showed as:** A dump was loaded into a table that had been restored once and then truncated, and the table stayed empty (case
28a).

**Cause:** The cluster remembered the load's batches, which says what was once applied and not what a table holds.

**Fix:** An empty table is loaded under a new producer's name. A restore then reads each table back, and compares it with what it
sent. See [167](../167-how-does-a-restore-know-it-restored.md).

**Test:** `tests/loading/test_restoring.py`, `test_a_restore_fills_a_table_that_was_emptied_and_fails_on_one_that_was_changed`.

**Cost:** A restore reads every table once more.
