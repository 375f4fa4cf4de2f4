# A paused pod was ready before it had caught up

**Found by:** a model that checked the probe `/whole`.

**Showed as:** A node is paused, is evicted and misses writes. When it returns, `/whole` passes while all 24 shards are short of copies. Kubernetes could then take the next pod.

**Cause:** The answer was latched for each process, but a node can leave a gap without ending.

**Fix:** A node that has no whole copy while shards lack some has a gap to answer for again (`node::healing`). Those that stayed have whole copies, so they go on taking clients.

**Test:** `test_a_pod_that_was_paused_passes_its_probe_only_once_it_has_caught_up` in `tests/operations/test_replacing_pods.py`.

**Cost:** A node that holds nothing yet, or nothing any more, is not ready while another's copies are made up for.
