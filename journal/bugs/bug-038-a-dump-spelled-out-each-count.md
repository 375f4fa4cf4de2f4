# A dump spelled out a row as often as its count

**Showed as:** A dump of one row with a count of a trillion did not end (case 38).

**Cause:** It read `SELECT *`, so its time and size went by counts and not by rows.

**Fix:** Rows are dumped with their counts, through `signed_rows()`. See [167](../167-how-does-a-restore-know-it-restored.md).

**Test:** `tests/loading/test_restoring.py`, `test_the_largest_row_and_the_most_extreme_counts_come_back`.

**Cost:** The dump's format has changed. Older dumps still load.
