# A view that had been built again went on failing while it trailed

**Showed as:** A slow view was emptied for lack of memory, and was later built again. Reads still said that it was out of
memory, for as long as every tick had more for it than its share. A view that had never failed could be read under that load.

**Cause:** Its failure was forgotten only when it was back in the tick.

**Fix:** Readers are told of the failure only until all its places are built. The count of failures in a row, from which all
workers must reckon the same next attempt, still ends only in a tick.

**Test:** `crates/dataflow/tests/work.rs`, `a_view_that_has_been_built_again_can_be_read_though_it_trails_in_every_tick`. It was
found by `views_that_are_emptied_at_any_step_are_right_whenever_they_can_be_read` in `crates/dataflow/tests/recomputation`, which
refuses memory to random steps while workers fail, keys are spread and views come and go.

**Cost:** None.
