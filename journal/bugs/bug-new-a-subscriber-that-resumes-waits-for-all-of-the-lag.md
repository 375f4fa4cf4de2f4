# A subscriber that resumes waits for all of its view's lag, and can lose its place

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** A subscriber that resumed while its view lagged was given nothing until the view was current, though one that had stayed got each round's rows. One that connected anew several times, and was never away for over 10 s, then got `OUT_OF_RANGE` for the very time at which the view had stood.

**Cause:** `Feeds::join` in `node/src/read/push/feeds.rs` has a subscriber that is over 2 s behind fetch up to the committed time, and not to the view's frontier. It waits for that in `Hold::during`, and only `Hold::while_prompt` notes a wait. So 16 s after its first stream has ended, its time is held only while it is connected. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_views_that_lag.py`, `test_a_subscriber_that_has_resumed_is_given_what_its_lagging_view_has_reached` and `test_a_subscriber_that_is_level_with_its_lagging_view_can_resume_more_than_once`, which are expected to fail.
