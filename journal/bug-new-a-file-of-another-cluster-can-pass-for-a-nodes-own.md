# A file of another cluster can pass for a node's own

**Open.** It is what remains of [a wider bug](bug-new-a-file-that-was-copied-in-was-read.md).

**Shows as:** a store that claims the ticks of a log file from another cluster. A cold start can then serve that cluster's rows in place of its own.
Somebody must have copied the file into `tables/`, and one of these must hold:

- The folder had no sound list then, and its files were not of two series. It had last been run by be0037a or earlier. Or its list was lost
  too, and the file is from such a build or replaced all of the node's own.
- The two folders number their files alike, since one began as a copy of the other, or the file was renamed to match.

**Cause:** a file's records don't say who wrote them. Only its number does, and only if the folder has a list.

**Tried:** ticks that two segments of one generation hold count as damaged. That does not catch a file that replaces the node's own, one of
another generation, or a snapshot. Nothing in the files of earlier builds tells them apart, so for those there is no fix. Without a list, a store
could distrust all its files, but then every upgrade would lose every copy. The cluster's name in each record would need a new format, and
would not tell a cluster from its clone.

**To avoid it:** copy only whole folders, and only into empty ones. If single files may have been copied in, start that node on an empty folder.

**Test:** `crates/store/src/tests/cases.rs`, `a_file_of_another_cluster_that_came_before_the_list_is_not_read`, which is expected to fail.
