# A few long rows sized all batches

**Found by:** a model that attacked the fixes of the engine.

**Showed as:** With ten texts of 320 kB before a million short ones, `ORDER BY` got SQLSTATE 53200, and `DISTINCT` took over 15 s and not 0.9.

**Cause:** The fix for long texts sizes an operator's batches by its first 2 MiB. So each short row was a batch.

**Fix:** In part: the sample has 12 MiB. Longer runs of long rows still mislead it. DataFusion takes one batch size for an operator's whole run.

**Test:** `tests/memory/test_mixed_rows.py`.

**Cost:** An operator reads up to 10 MiB more ahead.

**Still open:** The fix for long texts does not always hold for those of 1 MiB. Its test failed 3 runs of 8 with the smaller sample, and 1 of 9 with the larger, so that size is an expected failure. The cause was not traced.

That fix also made a sort of 500 rows of 320 kB fail on a node of 512 MiB, so for a while it was undone for sorts. [The cause](bug-new-a-sample-of-short-columns-held-their-long-neighbours.md) is mended, and a sort now measures all its rows. Groupings and joins can still be misled.

A model that attacked this saw a grouping of 20,000 texts of 6.4 kB refused once in 12 tries on a node of 512 MiB, and 7 times before it. `tests/known_bugs/test_grouping_refused.py` has that.
