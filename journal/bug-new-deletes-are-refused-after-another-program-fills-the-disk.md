# Deletes are refused after another program has filled the disk

**Showed as:** Reads and `DROP` worked, but even the `DELETE` of one row was refused.

**Cause:** A delete takes room before it frees any. The reserve for that is only free space, which another program can take. The
4 MiB file that a node then gave up was enough only for reads and `DROP`.

**Fix:** The file has 12 MiB, and once it is given up, deletes may use all but 4 MiB of the disk. One that doesn't fit is refused, however
small. Snapshots that free nothing leave them 4 MiB: at first they took it all.
What deletes must otherwise leave free is bounded by the size of the node's own files. The whole reserve is not held in a
file, since a disk would then pass three times its live size. So a node with large shards takes some megabytes of deletes, and then
needs a `DROP`.
The file also goes after 9 s without room for deletes, if under 32 MiB are free, since a program may stop just short of the last byte.

**Test:** `crates/store/src/space.rs`; `tests/test_limits.py`, `test_rows_can_be_deleted_after_another_program_has_filled_the_disk` and the next.

**Cost:** 8 MiB more on each disk. A program that fills a disk slowly may take the file's room before it meets any error.
