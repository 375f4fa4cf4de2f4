# A rollback's room left out the replaced rows

**Found by:** a model that attacked the fixes of the engine.

**Showed as:** On disks 60% full, a small batch that replaced 86 rows of 1 MB was refused. Inserts and deletes were then refused for all the 90 s that were watched.

**Cause:** Two fixes met. Such batches had come to be staged, and the room for a rollback was reckoned from the rows that were sent.

**Fix:** It counts the estimate of the replaced rows too.

**Test:** `tests/disks/test_staged_replacements.py`.

**Cost:** None measured.
