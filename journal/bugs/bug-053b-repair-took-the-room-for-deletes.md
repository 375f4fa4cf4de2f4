# Repair took the room that is kept for deletes

**Showed as:** a node failed while the disks were nearly full. Repair never ended, and not one row could be deleted.

**Cause:** a new copy was filled until only 2 MiB were free.

**Fix:** a new copy leaves half the reserve ([now three quarters](../731-how-do-deletes-free-a-disk-while-a-repair-does-not-fit.md)), and goes on once there is room.

**Test:** `tests/memory/test_limits.py`, `test_repair_leaves_room_for_deletes_and_ends_once_there_is_more`.

**Cost:** a repair or a move that would only just have fitted now waits for rows to be deleted or nodes to be added.
