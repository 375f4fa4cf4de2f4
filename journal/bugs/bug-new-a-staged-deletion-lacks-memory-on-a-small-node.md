# A staged deletion lacks memory on a small node

**Showed as:** Two nodes of two workers had a table of 124 columns, with one index. At 256 MiB a `DELETE` of 20 MB took 0.8 s, and its rollback took 46 s, while
the table's writers waited. The rollback was tried ten times. The log said "the statement needs more memory than this node can spare", or "a node has no room for
a write of 3 MiB". The `DELETE` itself sometimes gets SQLSTATE 53200 there. At 512 MiB one of 40 MB got that in two runs of four, in a transaction that had written. No row was lost.

**Cause:** The program's own pages took 100 MiB of the limit, and wide rows made windows and parts large.

**Fix:** [Journal 631](../631-what-fills-a-small-node.md) mends those three. From 320 MiB on, which is the least that the manual allows, it has not been seen again. At 256 MiB one deletion of three still got 53200, and was rolled back in 1.7 s.
A rollback that was later refused memory there had [another cause](bug-new-a-rollback-was-refused-the-memory-of-statements.md).

**Test:** `tests/memory/test_staged_rollbacks.py`.
