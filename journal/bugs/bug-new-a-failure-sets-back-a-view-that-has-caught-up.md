# A failure sets back a view that has caught up

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** A small view lagged for 15 s, in which a checkpoint was taken, and caught up. A node was killed 2 s later, and its shards of the view were back at the time before the lag. On 36 machines one eviction set views back by 172 s.

**Cause:** A checkpoint saves a lagging view at its old frontier. `TailSegment::of` in `dataflow/src/worker/tail.rs` needs the view's own history from that time, which is held only for its inputs. So replicas have nothing newer until a checkpoint has begun and ended after the catching up. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_views_that_lag.py`, `test_a_failure_does_not_set_back_a_view_that_has_caught_up`, which is expected to fail.
