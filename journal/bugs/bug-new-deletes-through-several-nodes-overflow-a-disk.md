# Deletes through several nodes overflow a disk

**Found by:** a model that tested the core from outside.

**Showed as:** On five disks that were two thirds full, large deletes by key came through all five nodes at once. Logs ran out of room, healthy nodes were evicted, and reads of other tables waited for 8 to 11 s. The cluster recovered by itself, and lost nothing.

**Cause:** `Quota::fits_disks` lets each node give all the spare room to one tick's deletes, since deletes are the way out of a full disk.

**Fix:** A node [books](../1070-who-knows-what-a-write-replaces.md#the-disks-last-room) what it needs beyond its share. To divide the room among the nodes would refuse deletes that fit, which [an earlier fix](bug-new-deletes-by-key-overflow-a-full-disk.md) had to undo.

**Test:** `tests/disks/test_shared_room.py`.

**Cost:** Near a full disk a large delete takes two more ticks, and waits for those that were booked before it.
