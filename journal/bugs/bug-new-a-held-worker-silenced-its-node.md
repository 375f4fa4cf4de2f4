# A worker that was kept from running silenced its node

**Found by:** a model that traced a test which failed 2 runs of 188.

**Showed as:** While one worker waited for a core, its node answered nothing, not even `/status`, and did not report the worker as stuck.

**Cause:** The worker read `/proc/self/statm` under the lock of the node's last reading, which the I/O threads take too. The test had a fault of its own: it stopped the worker at any instruction, and so now and then inside the allocator.

**Fix:** The reading is an atomic, and whoever finds another at it takes a reading of its own. Our first try gave that thread the last figure instead. A second model pointed out that the other workers would then grow unseen for as long as memory was being given back.

One wait is left. A statement that lacks memory waits for whoever is releasing the program's pages, since it would otherwise be refused for room that is about to be there.

Tests now stop a worker only as it reads its clock, or while it is idle. A model that had not written them read them, and found them as strict.

**Test:** `test_a_node_answers_and_reports_a_worker_that_is_kept_from_running_as_it_weighs_memory` in `tests/failures/test_stuck_workers.py`. That file, and the test of a worker that is twice kept from running, passed 50 runs of 50 at a load of about 100.

**Cost:** One more read of `/proc` when two threads weigh at once. Not measured.
