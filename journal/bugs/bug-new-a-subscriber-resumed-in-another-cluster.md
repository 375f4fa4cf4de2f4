# A subscriber resumed in another cluster

**Found by:** a model that tested operations from outside.

**Showed as:** A subscriber of one cluster resumed on its restored copy, and kept a row that the copy lacks.

**Cause:** A time is a millisecond, and two busy clusters share many.

**Fix:** In part. An origin names its cluster, and the libraries give it. **With only a time the bug is open.** A time has no bits to spare, and to give each cluster its own milliseconds would delay ticks and only make a match rarer.

**Test:** `test_an_origin_in_another_cluster_is_refused` in `tests/test_resuming.py`. `tests/known_bugs/test_resuming_elsewhere.py` has the rest.

**Cost:** None.
