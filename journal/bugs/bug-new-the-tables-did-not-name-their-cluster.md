# The tables did not name their cluster

**Showed as:** a folder whose `tables` had been replaced by those of another cluster was opened as its own.

**Cause:** only the folder's identity and the consensus files named the cluster.

**Fix:** a third record of the identity lies in `tables`, and a folder whose records disagree is refused. Single files that are
copied in from another cluster are [another bug](bug-new-a-file-that-was-copied-in-was-read.md).

**Test:** `crates/store/src/folder.rs`, `a_folder_with_the_tables_of_another_cluster_is_refused`.

**Cost:** one more small file, which a folder that lacks it gets at its next start.
