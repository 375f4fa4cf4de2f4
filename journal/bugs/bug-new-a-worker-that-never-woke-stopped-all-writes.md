# A worker that never woke stopped all writes

**Showed as:** One worker's thread was stopped while it was idle, and the rest of its node ran on. No write succeeded in the 70 s that we waited, though two
nodes of three were healthy. The stalled generation was replaced after 30 s, by one with the same node.

**Cause:** A node reports a worker as stuck when one step lasts for 100 looks, which is 10 s. A worker that had been woken and did not run was in no step.

**Fix:** A step counts as under way from the first look after its worker was woken (`Workers::oldest_step`). The limit is the same, and is counted in looks, so a
pause of the whole process is not blamed on a worker. No view is blamed for such a step.

**Test:** `tests/failures/test_stuck_workers.py`, `test_a_node_whose_idle_worker_never_wakes_is_evicted_until_it_does`.

**Cost:** A flag is set at each wake. A worker that gets no CPU at all for 10 s while its node's driver does is now reported, as it already was within a step.
