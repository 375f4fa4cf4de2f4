# Rows of megabytes never went to disk

**Found by:** the model that wrote spilling, which [left it as a limit](../380-where-do-rows-go-that-do-not-fit.md).

**Showed as:** If a lost node's rows of over 2 MiB did not fit in the others' memory, the whole cluster stopped.

**Cause:** A read or a merge held the next chunks of every run, so nothing would have been gained by moving large chunks to disk.

**Fix:** Any chunk may go to disk. A row of over 512 KiB gets a chunk of its own, whose summary says where it belongs. A read or a merge then loads it only when it is due.

With that alone, one row of 3.8 MB in 200 indexes took a node of 512 MiB past 550. A merge that ended did not end the worker's step, so one step brought every index back from disk. A step now ends with any merge that has read from there.

**Test:** `rows_of_megabytes_go_to_disk_and_a_scan_reads_each_once_when_it_is_due` in `crates/trace/tests/model/huge_rows.rs`, whose other checks now also run on disk. `test_a_lost_nodes_rows_of_megabytes_need_not_fit_in_the_others_memory` in `tests/memory/test_beyond_memory.py`. Two tests of a recovery that does not fit, and one of a drain, had used such rows to fill memory. They now take the scratch folder away, and assert what they did.

**Cost:** A worker waits for such a row's read, and the row stays on disk until a merge rewrites it. Huge rows under one key are [read dozens of times](bug-new-large-rows-of-one-key-are-read-many-times.md) to be compared.
