# Deletes are refused while a repair does not fit

**Showed as:** Five nodes with `--copies 2` and disks of 120 MiB were filled, with some 133 batches of 3 MiB, and one was killed. The others had no room
for its copies. Deleting the batches again was refused with `RESOURCE_EXHAUSTED` after 6 to 22 of them. With no node lost, all were deleted.
1e53fc6 does the same. Reads go on, and nothing is lost.

**Cause:** There are two, and the second is enough.

- New copies [take half the reserve](bug-053b-repair-took-the-room-for-deletes.md), even if none of them can be finished. That left 13 MiB free. A shard of 5.3 MiB is
  rewritten only if 12.6 are, so the first deletes took the room for the snapshots that would have freed some.
- A copy that is not whole logs every tick, as the second machine that has it. It has no snapshot to replace those ticks, and all of a node's shards share
  its log segments. So no segment is freed, and the log grows by as much as the snapshots shrink. Room is kept for a second copy of the log, so each delete leaves less.

**Fix:** In part. [Journal 731](../731-how-do-deletes-free-a-disk-while-a-repair-does-not-fit.md) mends both causes, and says what that costs. Deletes now free room, and the repair then ends.

**Still open.** Deletes have only a quarter of the reserve, and the first bases free little. So a few deletes are still refused, and must be sent again some seconds later.
Runs that stayed stuck had [two further causes](bug-new-deletes-stayed-refused-on-a-full-disk.md), which are mended.

**Tried, and undone:** Each figure is one run.

| Change | Batches deleted | Why not |
| --- | --- | --- |
| New copies leave the whole reserve | 20 of 134 | The second cause remains, and repairs that fit today would wait. |
| That, and room is kept for at most 6 MiB of the log | all 133, in two minutes | The log grew to 97 MiB. On any full disk, nothing would keep room for the snapshots of a longer log, which is how [deletes once jammed one](bug-new-deletes-jammed-a-full-disk.md). |

**Ways out:** After a node with a larger disk was added, every shard had its copies within seconds, and all batches were deleted, with one more refusal. `DROP TABLE` let the repair end too.
Starting the lost node again, with its full disk, let only 6 more batches through in a minute.

**Test:** `tests/known_bugs/test_disks.py`, `test_a_large_table_can_be_emptied_while_a_lost_nodes_copies_do_not_fit`, is expected to fail.
