# One crowded disk keeps views out of all checkpoints for five minutes

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** One disk of four was short of room for 3 s. Half a minute and two checkpoints later another node was killed, and every view was computed from its tables. No log or status had said that views were not being saved.

**Cause:** `Keeping::review_crowding` in `node/src/replicas/keeper.rs` votes `is_crowded` for five minutes, whatever is free by then, and every node leaves the views out. It also asks for a checkpoint at once, which replaces the one that had them. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_views_thrown_away.py`, `test_views_are_saved_again_once_a_disk_has_its_room_back`, which is expected to fail.
