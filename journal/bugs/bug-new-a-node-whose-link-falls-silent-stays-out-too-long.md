# A node whose link keeps falling silent stays out for over 16 s

**Found by:** a model that recorded clients' requests under faults.

**Showed as:** After each of five cuts was mended, the node stayed out for 2, 4, 8, 16 and then 32 s. Three machines had two copies meanwhile.

**Cause:** `Roster::ban` in `control/src/coordinator/health/roster.rs` caps the ban at 16 s only if ticks had stood still for under 3 s, and otherwise at 64 s. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_bad_links.py`, `test_a_node_whose_link_keeps_falling_silent_is_left_out_for_up_to_16_seconds`, which is expected to fail.
