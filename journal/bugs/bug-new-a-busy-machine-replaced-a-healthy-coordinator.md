# A busy machine replaced a healthy coordinator

**Found by:** a run of all tests on a machine with three times as much work as cores.

**Showed as:** In `test_a_transaction_holds_up_only_those_who_want_its_keys`, a write did not wait for another's lock.

**Cause:** By the logs, the nodes elected a new coordinator just then, with no fault. A new generation ends all locks, and the holder's commit would have been refused. An election begins after 400 ms of silence; we did not find out which process had stalled.

**Fix:** None. The test is unchanged.

**Test:** None: it needs such a machine, and was seen once.

**Cost:** None yet.
