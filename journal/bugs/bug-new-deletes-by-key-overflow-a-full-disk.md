# Deletes by key overflow a full disk

**Found by:** a model that attacked the fixes of the engine.

**Showed as:** On full disks, one batch that deleted 6,000 rows of 10 kB by their keys made every node unfit, generation after generation. Reads of other tables got SQLSTATE 57P03.

**Cause:** Read from the code: the quota goes by the size of the keys, and the log takes the whole rows.

**Fix:** None yet: there was no time.

**Test:** `tests/known_bugs/test_deletes_by_key.py`, which is expected to fail.

**Cost:** None yet.
