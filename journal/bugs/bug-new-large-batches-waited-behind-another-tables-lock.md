# Large batches waited behind another table's lock

**Showed as:** They were held up until that lock ended ([193](../193-what-did-independent-searches-find.md)).

**Cause:** A producer that a lock held back kept its turn for reading a large message.

**Fix:** Messages for a locked table wait in other lanes.

**Test:** `tests/transactions/test_isolation.py`, `test_large_batches_that_wait_for_a_lock_hold_back_no_large_batch_of_another_table`;
`crates/gateway/src/lanes.rs`, `messages_for_a_locked_table_leave_the_first_lane_to_others`.
