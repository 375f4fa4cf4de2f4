# A new subscriber missed a table that was being replaced

**Found by:** a model that listed what the journal admits.

**Showed as:** A subscription that began during `DROP TABLE t; CREATE TABLE t` failed with 42P01.

**Cause:** It had been bound to the old table, and only queries [started again](bug-new-a-read-missed-a-table-that-was-being-replaced.md).

**Fix:** One that has given nothing starts again, up to four times. If its columns have been sent and the new ones differ, it gets 72000.

**Test:** `test_a_new_subscriber_always_finds_a_table_that_is_being_replaced` in `tests/subscriptions/test_resuming.py`. It is a race, so it may pass without the fix.

**Cost:** None.
