# Subscriptions that had ended filled memory for good

**Showed as:** After some 130 subscriptions with long filters, all inserts were refused, though the tables were empty.

**Cause:** Owners kept decoded scans, and bounded them by number alone.

**Fix:** c57a5c8 had mended it. They may take a sixteenth of the node's memory.

**Test:** `tests/subscriptions/test_readers.py`, `test_subscriptions_with_long_filters_leave_no_lasting_memory_behind`
