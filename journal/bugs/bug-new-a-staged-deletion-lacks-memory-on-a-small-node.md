# A staged deletion lacks memory on a small node

**Showed as:** Two nodes of two workers had a table of 124 columns, with one index. At 256 MiB a `DELETE` of 20 MB took 0.8 s, and its rollback took 46 s, while
the table's writers waited. The rollback was tried ten times. The log said "the statement needs more memory than this node can spare", or "a node has no room for
a write of 3 MiB". The `DELETE` itself sometimes gets SQLSTATE 53200 there. At 512 MiB one of 40 MB got that in two runs of four, in a transaction that had written. No row was lost.

**Cause:** Not found. A part should take 1 MiB at that size, but it ends only after a whole batch, and wide rows make those large. That is a guess.

**Fix:** None has been tried. With 1 GiB, deletions of 80 MB and their rollbacks went through in six runs of six.

**Test:** `tests/known_bugs/test_staged_rollbacks.py`, which is expected to fail, and does in most runs.
