# The queue for locks starved a request, and missed a deadlock

**Found by:** a model that tested transactions from outside.

**Showed as:** An `UPDATE` of a whole table waited for as long as short transactions went on. A deadlock with a staged deletion lasted 20 s.

**Cause:** The queue did not know who waits for whom. Any holder of a lock passed it, and a claim was no part of the search for circles.

**Fix:** A request passes only those that wait for its own transaction, directly or through others. It names its transaction's claim. All nodes must grant alike, so both hold from the cluster's second version.

**Test:** Three tests in `crates/node/src/write/locks.rs`, from `a_holder_waits_its_turn_behind_a_request_that_does_not_wait_for_it` on, and `test_a_deadlock_with_a_staged_deletion_is_found` in `tests/transactions/test_failed_statements.py`.

**Cost:** A new kind of broadcast. Short transactions now wait behind a request for the whole table.
