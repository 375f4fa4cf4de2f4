# A file of a clone, or a renamed one, was read as the node's own

**Showed as:** a wrong answer after a cold start of three nodes, at 1e53fc6. One log file came from a clone of the cluster, and a table of 1,000 rows
had 368 more, which only the clone had been sent. A file of any cluster also passed if it was renamed into the folder's series, or if
`tables/*.series` and the node's own files were lost.

**Cause:** [a node knew its files](bug-new-a-file-that-was-copied-in-was-read.md) only by their numbers. A clone numbers its files alike.

**Fix:** each coordinator has a random *stamp*. The ledger records from which time on each stamp holds, and each log record and snapshot bears
that of its time. So a cluster and its clone agree only up to where they parted. A store checks all its files before it enters a generation, and until
then it neither supplies nor deletes any. If one has the wrong stamp, or times that its generation did not have, the node is left out and its log names the file.
Nothing is moved or changed, and the others go on if they can. Move the file away and restart the node. A file from beyond the ledger's
last generation is, as before, taken for a sign that the consensus log has lost its end, and the cluster waits and names the node.

The check needs no file beside the consensus log, so neither a lost list nor a backup of the same history can turn a node against its own files. Two other
designs could. A second copy of the list may be stale, and tells no clones apart. A list that is renewed at each start disowns a file that is
put back from a backup. Files of earlier builds have no stamps, and [some still pass](bug-new-a-file-of-another-cluster-can-pass-for-a-nodes-own.md).

**Test:** `crates/store/src/tests/cases.rs`, `a_file_of_another_cluster_that_is_renamed_into_the_series_is_refused` and the five after it;
`tests/faults/test_faults_disks.py`, `test_a_log_file_of_a_clone_is_not_read`.

**Cost:** protocol 7. Up to ten bytes in each log record, and about 16 in the ledger for each change of coordinator. The format is still 2: stamps lie at the
ends of records, where earlier builds don't look, so an upgrade can be undone and done again. Such a build drops the ledger's stamps when it stores the ledger, and the times before that then have none.
