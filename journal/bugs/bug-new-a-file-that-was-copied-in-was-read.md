# A file that was copied in was read as the node's own

**Showed as:** wrong answers after a cold start of three nodes, at be0037a. With one log file of another cluster beside or instead of a
node's own, a table of 1,500 rows had 1,044 of them and 472 of the other cluster's. With a log file of another node of the same cluster,
under a number that was free, it had 1,995. A foreign file under the name of the node's own already counted as damaged, and files from
the node's own past did no harm.

**Cause:** a store read every file in its directory whose records matched its name. Nothing said who had written it.

**Fix:** each folder numbers its files within a series that it draws at random. A list, `tables/*.series`, gives that series and names the
files that were there before it. At a start any other file gets `.foreign` added to its name, and is neither read nor deleted. What the node
then lacks comes from the other copies. A folder with two lists is refused, and so is one with none and files of two series. The cluster's name in each file would not have been enough,
since another node's log doubles rows.

Otherwise a node without a sound list takes what it finds for its own, or damage to one small file would cost a whole copy. So a file is not
recognised if it was copied in before the upgrade, or if the list was lost too and only one series is left. Nor is one that was renamed into the series, or that comes from a clone of the same folder.
Such a file no longer doubles rows: ticks that two segments of one generation hold count as damaged in both, and the other copies supply them.
If it is of another cluster, [its stamp](bug-new-a-file-of-a-clone-was-read.md) gives it away, but one from before there were stamps [can still be read](bug-new-a-file-of-another-cluster-can-pass-for-a-nodes-own.md).

A backup from before the upgrade has no list. Copied into a folder on which a node had only been started, all of it was at first set aside.
Such a folder is now refused and left as it is, and the message says what to do.

If a folder with a foreign file of a higher series is run by be0037a or earlier, that build numbers its files on from the foreign one, and the next
upgrade sets them aside too. The node then holds less, like one whose disk went back, and the other copies mend it. Refusing such a folder was tried and undone. It
can't be told from one with files that were copied in from a folder of 1e53fc6, so one stray file kept a node from starting, and a cold start of three waited for it.

**Test:** `crates/store/src/tests/cases.rs`, `a_file_that_is_copied_in_from_another_folder_is_set_aside` and those after it;
`tests/faults/test_faults_disks.py`, `test_a_log_file_of_another_cluster_is_set_aside_and_the_one_that_it_replaced_is_mended`.
`ticks_that_an_earlier_build_wrote_beside_a_foreign_file_are_claimed`, in `cases.rs`, shows that the node's own newer files are set aside, and is expected to fail.

**Cost:** one small file and two syncs at a folder's first start, and longer file names. The format is still 2: no record changes, and
earlier builds pass over the list and number their files on from it, so an upgrade can be undone and done again.
