# A restore did not hold back a producer that the cluster knew already

**Showed as:** Tables were dropped or emptied, and their dump was restored into the same cluster. The restore stopped half way. A
producer that the cluster still knew went on from its number, though the rows of its earlier batches were not back. A new dump
passed that number on.

**Cause:** A restore [marked](bug-new-a-restore-that-was-given-up-let-producers-skip.md) only the numbers that it gave, since the mark
took the place of a producer's record.

**Fix:** The mark is a row beside the record, so a batch that is sent again is still recognised. A restore marks all the dump's producers
before it creates a table or fills an empty one. It checks tables that have rows before that, so one that is run again by mistake stops nobody.

**Test:** `tests/loading/test_restoring.py`, `test_a_producer_that_the_cluster_knows_already_waits_for_a_restore_too` and the two after it.

**Cost:** A known producer's stream ends when the restore begins, and it waits until the restore is done, even if it writes to a table
that the dump lacks. If the restore is given up, `DROP PRODUCER` frees it, or a restore of the dump without the missing tables.
