# A window view replays too much at once

**Found by:** a model that tested queries' answers from outside.

**Showed as:** A view with a frame of three rows had outgrown its node after a restart.

**Cause:** All ticks since the checkpoint are replayed as one span, in which `Margins::measure` finds no place to cut. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_window_view_that_grew_in_small_steps_can_be_read_after_a_restart` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
