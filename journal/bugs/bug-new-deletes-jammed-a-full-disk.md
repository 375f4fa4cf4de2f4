# Deletes jammed a full disk

**Showed as:** Deleting was no longer a way out of a full disk ([193](../193-what-did-independent-searches-find.md)).

**Cause:** Deleting takes room before it frees any, and checkpoints could be left without the room to free it. The exact step was
not recorded.

**Fix:** Room is kept for the retractions and for the snapshots that replace them, in `store::space`.

**Test:** `tests/memory/test_limits.py`, `test_deleting_is_a_way_out_of_a_full_disk`. It is older than this bug, and is not known to show
it.
