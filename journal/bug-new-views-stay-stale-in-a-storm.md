# Views stay stale while failures come faster than they and their inputs catch up

**Showed as:** In the workers' simulation, with a failure six times in each build and input in every tick, the lag of some views
grew through 200 failures. In 3 seeds of 16 a view was still unbuilt after 48. Without failures the same input left all current.
With input in one tick of seven, seed 7217 needs 63 failures where the test allows 48.

**Cause:** There are two. Catching up on one tick can take as many passes as a build, since passes are sized by the merged batches
that hold the changes, and start small in each generation. The test's passes of one row make the most of that. And a view waits until
its inputs have reached the generation's latest time, so it stands still if they never do.

**Fix:** None. Answers are right, and the views catch up when the failures stop.

**Tried,** with full input and seeds 0 to 3, 9 and 12. Unchanged, four end over 100 ticks behind, and two unbuilt.

| Change | Outcome |
| --- | --- |
| A view goes as far as its inputs have come, and waits for no round that it does not need | None became current. More rounds compete with the builds, and seed 2 was left unbuilt. |
| A pass that cost nothing is followed by a larger one | None became current. Builds quicken too, and the storm with them. |
| The first change's second half, and passes keep their size across failures | One became current. A pass could then outlast the time between failures, and never end. |
| Each pass of a catch-up is as large as all before it | All became current. With failures three times as frequent none did, with or without the first change. |
| A catch-up is one pass | All became current, in that storm too. |

The last two pass the tests by giving up the bound on a pass, which is what lets costly work outlast failures, and limits its memory.
With the usual budget, cheap passes already grow sixteenfold, so only costly ones would change. Neither ends the wait for inputs.

**Test:** `crates/dataflow/tests/recomputation/main.rs`.
`under_full_input_views_are_built_in_such_a_storm_and_are_right_after_it` passes.
`under_full_input_views_become_current_in_such_a_storm`, `under_full_input_views_are_built_in_the_storm_of_seed_9` and
`under_light_input_views_become_current_in_the_storm_of_seed_7217` are expected to fail.
