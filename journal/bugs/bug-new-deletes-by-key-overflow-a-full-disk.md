# Deletes by key overflow a full disk

**Found by:** a model that attacked the fixes of the engine.

**Showed as:** On full disks, one batch that deleted 6,000 rows of 10 kB by their keys made every node unfit, generation after generation. Reads of other tables got SQLSTATE 57P03.

**Cause:** Admission went by the size of the keys, and the log takes the whole rows. With room for inserts such a batch is staged, but not on a full disk.

**Fix:** The rules for a disk go by what a write adds to the log (`Write::logged_bytes`): its own size, and one disk's share of [the rows that it replaces](bug-new-a-small-batch-retracts-more-than-fits.md).
So on a full disk a delete by key is let in, kept waiting or refused as the same delete by whole rows would be. A rollback goes by its own size, since the estimate would count the versions that it is about to restore.

At first one insert among the deletes made them need that room again for each copy. A model that attacked the fix showed a source that then retried for good, with half of its disks free.
So did one that deleted 44 MiB with 86 MB free. Replaced rows that fit in the room for inserts now need no room in a snapshot.

**Test:** `tests/disks/test_full_deletes_by_key.py`. We also tried one to four nodes, rows of 200 bytes to 1 MB, and up to 60 deletes at once. No generation ended.

**Cost:** Such a batch is refused with `RESOURCE_EXHAUSTED`, and must be sent in smaller ones. A source retries it until there is room.

**Still open:** Read from the code: the estimate is too low for large rows among many small ones. It leaves out [an owner](../1070-who-knows-what-a-write-replaces.md) that takes over 2 s to answer.
