# Deletes are refused while a repair does not fit

**Showed as:** Five nodes with `--copies 2` and disks of 120 MiB were filled, with some 133 batches of 3 MiB, and one was killed. The others had no room
for its copies. Deleting the batches again was refused with `RESOURCE_EXHAUSTED` after 6 to 22 of them. With no node lost, all were deleted.
1e53fc6 does the same. Reads go on, and nothing is lost.

**Cause:** There are two, and the second is enough.

- New copies [take half the reserve](bug-053b-repair-took-the-room-for-deletes.md), even if none of them can be finished. That left 13 MiB free. A shard of 5.3 MiB is
  rewritten only if 12.6 are, so the first deletes took the room for the snapshots that would have freed some.
- A copy that is not whole logs every tick, as the second machine that has it. It has no snapshot to replace those ticks, and all of a node's shards share
  its log segments. So no segment is freed, and the log grows by as much as the snapshots shrink. Room is kept for a second copy of the log, so each delete leaves less.

**Fix:** [Journal 731](../731-how-do-deletes-free-a-disk-while-a-repair-does-not-fit.md) mends both causes, and says what that costs. Runs that stayed stuck had [two further causes](bug-new-deletes-stayed-refused-on-a-full-disk.md).

Some deletes were still refused after that, since they waited a fixed 10 s. After a failure no snapshot may drop a deleted row for 19 s, and then only one or two bases fit at a time.
The 10 s now count from when history has passed the deletes, and begin again whenever the disk has gained room (`Freeing` in `tick/pressure.rs`).

**Cost:** A delete that no snapshot can make room for is refused 3 s later, or 19 s after a failure.

**Tried, and undone:** Each figure is one run.

| Change | Batches deleted | Why not |
| --- | --- | --- |
| New copies leave the whole reserve | 20 of 134 | The second cause remains, and repairs that fit today would wait. |
| That, and room is kept for at most 6 MiB of the log | all 133, in two minutes | The log grew to 97 MiB. On any full disk, nothing would keep room for the snapshots of a longer log, which is how [deletes once jammed one](bug-new-deletes-jammed-a-full-disk.md). |

**Test:** `tests/disks/test_full_repair.py`, which allows no refusal, and `deletes_wait_for_a_disk_until_history_has_passed_and_snapshots_have_stopped_freeing_room` in `crates/node/src/tick/pressure.rs`.
