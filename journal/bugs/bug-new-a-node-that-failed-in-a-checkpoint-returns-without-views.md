# A node that failed during a checkpoint gets its shards back without their views

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** A node was killed when it had written its part of a checkpoint, and was back before the next had ended. It was given shards whose "snapshots here do not reach the last checkpoint". Ticks waited while it read their tables, and every view was computed again.

**Cause:** The heir writes that checkpoint again under other ids, and may choose an increment where the node had written a base. `fill::is_behind` in `node/src/replicas` compares only the chains' times, so the node counts as whole, though the next increment has a parent that it lacks. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_views_thrown_away.py`, `test_a_node_that_failed_during_a_checkpoint_gets_its_shards_back_with_their_views`, which is expected to fail.
