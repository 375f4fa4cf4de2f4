# A load went on after its rows were deleted

**Found by:** a model that tested loads from outside, and a review of the known limits.

**Showed as:** A killed load was run again after `DELETE ... WHERE`, and exited with 0. The table lacked the file's first rows. So it did after a `TRUNCATE`, if the file's first batch had a negative count.

**Cause:** Only a statement that emptied the table left a record. And a file that might have emptied its table itself was excused from that record too.

**Fix:** A load goes on only if nothing else has retracted from its table. [Admission counts such writes](../1220-how-does-a-load-learn-of-any-retraction.md). `--keep-deletions` is the user's word that what is gone should stay so. A truncation excuses no file.

**Test:** `tests/loading/test_retracted_loads.py`.

**Cost:** A load into a table that others update needs that option after an interruption. A load that an earlier release began has no count, and learns only of an emptied table.
