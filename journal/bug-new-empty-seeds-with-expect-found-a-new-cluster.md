# Empty seeds that still have `--expect` found a new cluster

**Showed as:** Both seeds lost their disks while the third node, which had the data, was down. Started with their first command,
they served an empty cluster.

**Cause:** Their flags and disks are those of a first start, and the only node that knows better is out of reach. It is what
remains of [51b](bug-051b-empty-seeds-founded-in-silence.md).

**Fix:** None is possible while a flag that stays in the command may found a cluster. Founding would have to be a command of its
own, which is given once. The old node keeps its folder, and the seeds name it when it calls.

**Test:** `tests/known_bugs/test_promises.py`, `test_empty_seeds_that_still_have_expect_do_not_serve_in_place_of_the_old_cluster`,
which is expected to fail.
