# A staged write left no room for its rollback

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** After a source's transaction that was larger than the disks, or one `DELETE` of a table that took over half of them, every insert and delete in the cluster was refused for good.

**Cause:** A rollback writes the opposite of all that was staged, and none of that cancels while readers are still shown the time before. Staged parts could use all the room but the reserve.

**Fix:** A part is refused unless the fullest disk could still take the rollback. What that needs is the lesser of two upper estimates: a disk's share of the rows before packing, and the room that the disk has lost meanwhile.
To let a rollback free room as it goes, spines would have to merge times that are later than their `since`.

That bound only the staged write itself. When a producer filled the disks while a `DELETE` of 96 MB was open, its rollback had not ended after 90 s.
So each node now also counts what its log has taken for claimed tables, and all inserts must leave that much (`node::replicas::undo`). This holds too if the rows are spread unevenly, which was not tried.

**Test:** `tests/disks/test_full_staging.py`

**Cost:** A staged write can take a little under half of the free room, and not all. Other inserts are refused that much sooner while it is open. Its rollback counts too, until that has ended.

**Still open:** Read from the code: a node that restarts, or that gets new copies, does not count what was staged before.
