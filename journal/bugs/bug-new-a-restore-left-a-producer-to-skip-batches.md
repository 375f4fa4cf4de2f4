# A restore left a producer to skip batches

**Showed as:** Tables were dropped and restored from an older dump. A producer kept its higher number, so it never sent the batches since the dump again. The restore only remarked on it.

**Cause:** A higher number was allowed since its batches may have gone to another table.

**Fix:** The restore is refused with the `DROP PRODUCER` to run. A producer's record does not say which table a batch went to, so only the user can say that it was another, by `--keep-producers`. At first any other table in the cluster was taken to mean that. An independent check by a model showed that one empty table then let the batches be lost.

**Test:** `test_a_restore_is_refused_while_a_producer_would_skip_the_batches_that_it_undoes` in `tests/loading/test_restoring.py`.

**Cost:** One more statement before such a restore.
