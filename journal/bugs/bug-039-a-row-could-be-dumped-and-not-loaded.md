# A row could be written and dumped, but not loaded

**Showed as:** A dump with a row of 70 MB could not be restored (case 39).

**Cause:** A row is loaded in one Flight batch, of at most 64 MiB, and `INSERT` had no such limit.

**Fix:** The limit holds when a row is written. See [167](../167-how-does-a-restore-know-it-restored.md).

**Test:** `tests/loading/test_restoring.py`, `test_the_largest_row_and_the_most_extreme_counts_come_back`.

**Cost:** A row of over 64 MiB is refused.
