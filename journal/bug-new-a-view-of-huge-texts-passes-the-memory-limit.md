# A view that makes huge texts passes the memory limit

**Showed as:** A view that made texts of 90 MB on eight workers took a node of 512 MiB to 1,050. One of two runs of
`tests/hostile --views` reached 582 MiB, apparently in the same way.

**Cause:** What one step of a view may make is fixed, so that a row fails on every node or on none. It is not reserved before the
step, and every worker can take that much at once.

**Fix:** None yet. Workers could reserve it, and take turns when there is too little.

**Test:** `tests/known_bugs/test_memory.py`, `test_a_view_that_makes_huge_texts_stays_within_the_memory_limit`, which is
expected to fail.
