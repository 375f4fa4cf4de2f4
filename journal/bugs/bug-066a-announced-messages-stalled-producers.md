# A reader stalled producers with five bytes a call

**Showed as:** Each large `DoPut` message that was only announced held up all large batches for 10 s, also after `DROP USER`.

**Cause:** Readers and writers queued in the same lanes, and rights were not looked at there.

**Fix:** Readers have small lanes of their own, and a message whose user has lost its right gives its turn up at once. A
user's messages queue for a lane one at a time. So however many a writer announces, another user's large batch waits only for
those that have their turn and for one more, which is 20 s at most, as long as a lock lasts. A long Postgres message waits up to 40 s.

**Test:** `tests/security/test_ways_in.py`, `test_large_messages_that_are_only_announced_hold_up_no_write`, and
`many_silent_messages_hold_up_a_whole_one_no_longer_than_one_does` in `crates/gateway/src/flight/inbox.rs`. For Postgres,
`test_another_user_s_long_statement_waits_behind_only_one_of_many_that_are_announced` in `tests/security/test_ways_in.py`.
