# A restore left a producer to skip batches

**Showed as:** Tables were dropped and restored from an older dump. A producer kept its higher number, so it never sent the batches since the dump again. The restore only remarked on it.

**Cause:** A higher number was allowed since its batches may have gone to another table.

**Fix:** If the cluster has no other table, the restore is refused with the `DROP PRODUCER` to run. If it has, the remark stays: a producer's record does not say which table a batch went to.

**Test:** `test_a_restore_is_refused_while_a_producer_would_skip_the_batches_that_it_undoes` in `tests/loading/test_restoring.py`.

**Cost:** One more statement before such a restore.
