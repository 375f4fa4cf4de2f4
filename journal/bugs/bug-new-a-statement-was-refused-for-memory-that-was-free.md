# A statement was refused for memory that was free

**Found by:** CI, where `test_a_table_of_huge_rows_that_fills_memory_is_read_altered_and_deleted` failed once.

**Showed as:** `SELECT *` or `ALTER TABLE` over fifteen rows of 8 MiB got SQLSTATE 53200 on an idle node of 320 MiB, in 8 of 168 runs of a debug build on a busy machine.

**Cause:** Statements stop at 70% of `--memory`, by the resident size. A build that logged each refusal showed three things in that size which need not have been there.

- Up to 48 MiB had been freed. `Memory::has_room` gave back only as much as was asked for, which is too little once the node is past the mark.
- 53 to 70 MiB were the program's own pages, which went back only once a second.
- [The room for a scan of huge rows](bug-new-a-scan-of-huge-rows-was-refused.md) was not made. The scan took its picture of the spines first, and that kept in memory the rows that then went to disk.
  And a scan that found room at its start got no loan, so a rewrite's own rows could take that room.

**Fix:** Before a refusal, all freed memory goes back if that would be enough. For a statement the program's pages do too, at most every 50 ms. A scan that must wait for room lets go of its
picture, and takes another afterwards. One that needs more than rows always leave free has its loan in any case.

**Test:** `crates/node/tests/room.rs`, for freed memory and the program's pages. The loan has only the test that failed. With the fix it passed 336 runs of 336 on a machine as busy. The parts of the fix were not measured apart.

**Cost:** A node that is refusing statements maps its program's pages again more often. A scan of huge rows is decoded twice, and may send rows to disk that it would not have had to.
