# A planned move throws away views that no checkpoint has

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** One disk was short of room, and a node was added. Nothing failed, and the old owners had the views in memory. Yet every view was unreadable until its inputs had been scanned.

**Cause:** Views reach a new owner only through snapshots, and `Moves::is_due` in `control/src/coordinator/draft.rs` does not ask whether the checkpoint has them. `Backfills::next_pass` scans all of the inputs for any lost share, so 4% of the views took 55% of the work of building them whole. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_views_thrown_away.py`, `test_a_planned_move_does_not_throw_away_views_that_no_checkpoint_has`, which is expected to fail.
