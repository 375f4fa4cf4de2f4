# A restore does not hold back a producer that the cluster knows already

**Shows as:** Tables are dropped, and their dump is restored into the same cluster. The restore stops half way, with an error. A
producer that the cluster still knows goes on from its number, though the rows of its earlier batches are not back. A new dump
passes that number on. The old dump still has the rows, but can't be restored into a table that has others by then.

**Cause:** A restore [marks](bug-new-a-restore-that-was-given-up-let-producers-skip.md) only the numbers that it gives. A known
producer keeps its own record, since it may be at work, and needs that record to recognise a batch that is sent again.

**Left open:** A fix needs a mark that is kept beside a producer's record, and not in its place. Until then, `DROP PRODUCER` before
the restore, or start producers only once it has succeeded.

**Test:** `tests/test_restoring.py`, `test_a_producer_that_the_cluster_knows_already_waits_for_a_restore_too`, which is expected to fail.
