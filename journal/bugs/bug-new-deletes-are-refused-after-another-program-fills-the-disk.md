# Deletes are refused after another program has filled the disk

**Showed as:** Reads and `DROP` worked, but even the `DELETE` of one row was refused.

**Cause:** A delete takes room before it frees any. The reserve for that is only free space, which another program can take. The
4 MiB file that a node then gave up was enough only for reads and `DROP`.

**Fix:** In part. The file has up to 12 MiB, of which all but 4 are for deletes. It goes when the disk is full, and the deletes' part alone
after 9 s without room for them. They get that part and no more, so that they can't take what snapshots need to free the disk. One that
doesn't fit is refused, a small one after 10 s. Snapshots that free nothing leave them 4 MiB. What deletes must otherwise leave free is bounded by the
size of the node's own files.

**Still open:** Once that part is used up, deletes are refused unless the snapshots that free room fit, so a large table needs a `DROP`. Those snapshots
[now need less room](bug-new-deletes-stayed-refused-on-a-full-disk.md).
A disk of 64 MiB or less has no such part. A [quota](bug-new-a-disk-quota-is-not-seen.md) that inserts run into leaves no reserve either. While
no snapshot fits the log stays, and empty ticks add 0.7 to 1.2 KB a second to a single node's folder. At that rate the last 4 MiB go in about an
hour, and the node is then out until someone makes room. Until then it can be
[drained](bug-new-a-node-with-a-full-disk-could-not-be-drained.md). The whole reserve is not held in a file, since a disk would then pass three times
its live size.

**No fix can cover every case.** A delete is acknowledged only once it is on the disk, and a program that goes on writing takes every byte that a node
frees. Writing over room that the node keeps does not help on a file system that copies on write. A refusal is then the only right answer.
The way out that needs no room is to add a node and
[drain the full one](bug-new-a-drain-waits-for-a-node-that-cannot-save-an-only-copy.md), which works even for an only copy, for as long as its ticks fit.

**Tried, and undone:** If the program has stopped, a larger file lets more deletes through. So the file grew and shrank with the node's log and snapshots. Each figure
is one run, on one node with a disk of 600 MiB:

| The file has 12 MiB and | Deleted, of a table of 3 million rows | Of 10 million | Disk over live size, under churn |
| --- | --- | --- | --- |
| no more | 13% | 2% | 2.73 |
| a quarter of the other files | all | 10% | 3.46 |
| half of them | all | all | not run |

The last column is `test_long_text_is_within_3x_too` with 276 MiB live, which then fails. A quarter already breaks that bound on a disk that nothing else uses, and is
too little: the test below still failed, for both its causes. A file that gave way to the log and to new snapshots would keep the bound, but would be missing when the node is busy.

Since deletes [wait while room is on its way](bug-new-deletes-are-refused-while-a-repair-does-not-fit.md), the test's case of a quota has passed in two runs of two. Its other two cases fail as before: 12 MiB
can't hold both the deletes and a shard's base. Snapshots in pieces that are replaced one by one would need less, but that is a new format, and was not tried.

**Test:** `crates/store/src/space.rs`; `tests/memory/test_limits.py`, `test_rows_can_be_deleted_after_another_program_has_filled_the_disk` and the next.
`tests/known_bugs/test_disks.py`, `test_a_large_table_can_be_emptied_on_a_disk_that_filled_without_warning`, is expected to fail.

**Cost:** 8 MiB more on each disk. A program that fills a disk slowly may take the deletes' part before it meets any error.
