# Deletes through several nodes overflow a disk

**Found by:** a model that tested the core from outside.

**Showed as:** On five disks that were two thirds full, large deletes by key came through all five nodes at once. Logs ran out of room, healthy nodes were evicted, and reads of other tables waited for 8 to 11 s. The cluster recovered by itself, and lost nothing.

**Cause:** `Quota::fits_disks` lets each node give all the spare room to one tick's deletes, since deletes are the way out of a full disk.

**Fix:** None. To divide the room among the nodes would refuse deletes that fit, which [an earlier fix](bug-new-deletes-by-key-overflow-a-full-disk.md) had to undo. The nodes would have to agree on it, and there was no time for that.

**Test:** `tests/known_bugs/test_deletes_through_several_nodes.py`, which is expected to fail.

**Cost:** None yet.
