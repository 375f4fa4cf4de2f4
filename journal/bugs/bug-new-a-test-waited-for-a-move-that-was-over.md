# A fault test waited for a move that was already over

**Showed as:** `test_nodes_that_give_and_take_shards_can_fail_during_the_move` failed once with "a move did not come in 60 s".
The cluster served throughout, and its longest gap between acknowledgements was 0.6 s.

**Cause:** the test. By the logs, the move had ended before the new node was paused. The wait for service then returned on
acknowledgements that had arrived before the pause, so the node was resumed before it could be evicted, and nothing had to move.

**Fix:** in every fault test, service now counts as back only once a batch that was sent after the fault is acknowledged as new.
The test reads from the victim's log whether shards were moving in the last generation that it entered, and waits for
its eviction. If one came too late it brings about another, and it fails
unless each of its six faults has met one.

**Test:** that test, in `tests/faults/test_faults_resizing.py`.
