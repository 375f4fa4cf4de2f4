# A window view held all its new rows at once

**Found by:** a model that tested queries' answers from outside.

**Showed as:** A view with a frame of three rows had outgrown its node after a restart.

**Cause:** A stretch was cut at one place for all times, and its margins were measured in rows that exist throughout. A run of new or deleted rows has none, so all of it was loaded. That went for the ticks since a checkpoint, and for one large batch too.

**Fix:** Each time has its own cut (`dataflow::reduce::window::cuts`). A stretch hands on only the rows that are beyond the cut at some time at which they exist. The answers are the same, so no version is needed.

We first thought of feeding the changes to the reducer in pieces. Each piece would change every later running sum, so that was not built.

**Test:** `a_long_run_of_rows_that_come_or_go_is_not_held_all_at_once` in `crates/dataflow/tests/windows.rs`, whose random test now has such runs too. `test_a_window_view_that_grew_in_small_steps_can_be_read_after_a_restart` in `tests/memory/test_beyond_memory.py`. `test_a_window_whose_state_is_partly_on_disk_follows_changes` in `tests/memory/test_spilling.py` had been narrowed to avoid this bug, and has its batches of 50,000 rows again.

**Cost:** One bisection for each time in a stretch, which was not measured.
