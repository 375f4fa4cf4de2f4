# A reader stalled producers with five bytes a call

**Showed as:** Each large `DoPut` message that was only announced held up all large batches for 10 s, also after `DROP USER`.

**Cause:** Readers and writers queued in the same lanes, and rights were not looked at there.

**Fix:** Readers have small lanes of their own, and a message whose user has lost its right gives its turn up at once. A
writer can still delay other writers so, as it can with a lock.

**Test:** `tests/test_ways_in.py`, `test_large_messages_that_are_only_announced_hold_up_no_write`.
