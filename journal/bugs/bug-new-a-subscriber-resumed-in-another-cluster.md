# A subscriber resumed in another cluster

**Found by:** a model that tested operations from outside.

**Showed as:** A subscriber of one cluster resumed on its restored copy, and kept a row that the copy lacks.

**Cause:** A time is a millisecond, and two busy clusters share many.

**Fix:** In part. An origin names its cluster, and the libraries give it. **With only a time the bug is open,** and no node can mend it. Such a request is, byte for byte, that of a true subscriber of this cluster which stopped at that tick, and the guarantees say that this one is served. So only these ways are left:

- Clusters never share a time. But a time is documented as a millisecond, and clusters don't know of each other. If each took one of N residues by its id, one pair in N would still share all their times, and every write could wait N ms. A restored copy could avoid its original's residue, which would mend that one pair at the same price. That was not built.
- A bare time is refused. `SUBSCRIBE ... AFTER` has no other form, and released clients send no other.
- Only times are served that this cluster has sent to a subscriber. That needs a durable write for each delivery, and still fails if both clusters have subscribers.

**Test:** `test_an_origin_in_another_cluster_is_refused` in `tests/test_resuming.py`. `tests/known_bugs/test_resuming_elsewhere.py` has the rest.

**Cost:** None.
