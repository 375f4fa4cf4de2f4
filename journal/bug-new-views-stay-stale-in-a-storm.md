# Views of views stay stale while failures come faster than their inputs catch up

**Showed as:** In the workers' simulation, with a failure six times in each build and input in every tick, all views
were built, but the lag of some grew through 200 failures. Without failures the same input left all current. With input
in one tick of seven, which is all that the test had, seed 7217 needs 63 failures where the test allows 48.

**Cause:** After each failure a view waits until its inputs have reached the generation's latest time, and upstream
rounds compute first. The test's passes of one row make catching up about as long as a build, so the next failure comes
before that.

**Fix:** None yet. Answers are right, and the views catch up when the failures stop. Larger passes did not help, since
the storm quickens with the build. A view could go on as far as its inputs have come, instead of waiting for them.

**Test:** `crates/dataflow/tests/recomputation/main.rs`.
`under_full_input_views_are_built_in_such_a_storm_and_are_right_after_it` passes.
`under_full_input_views_become_current_in_such_a_storm` and
`under_light_input_views_become_current_in_the_storm_of_seed_7217` are expected to fail.
