# A view that was larger than the disk stopped inserts

**Showed as:** The tables took a few kilobytes, and writes were refused for want of disk
([193](../193-what-did-independent-searches-find.md)).

**Cause:** Checkpoints saved views whatever room was left.

**Fix:** Saved views are only a cache. When a disk is short, checkpoints hold only the tables.

**Test:** `tests/disks/test_checkpoints.py`, `test_a_view_that_outgrows_a_disk_stops_no_writes_and_no_moves`.

**Cost:** Views are then computed from the tables after a failure.
