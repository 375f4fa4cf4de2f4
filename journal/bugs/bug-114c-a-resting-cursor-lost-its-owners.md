# A cursor that rested was told that a node was unreachable

**Showed as:** After a pause of 17 s, about a third of cursors got 57P03 from a healthy cluster.

**Cause:** The wait for an owner's first word ran on while nobody listened. The word and the timeout were then both
ready, and one was picked at random.

**Fix:** The word comes first.

**Test:** `tests/subscriptions/test_readers.py`, `test_cursors_that_rest_for_longer_than_an_owner_may_be_silent_go_on`
