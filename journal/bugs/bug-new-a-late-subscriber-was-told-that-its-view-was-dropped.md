# A late subscriber was told that its view was dropped

**Found by:** the combined audit, in seed 8106, the only one of ten that had it.

**Showed as:** A subscriber was over 10 s behind when every node was paused. An `ALTER` had given its view a successor 2 s after the subscriber's time. As the nodes resumed, it got `NOT_FOUND`: relation "tagged" has been dropped.
The view was still there. Its next try got `OUT_OF_RANGE`, which is the documented answer, and it went on from a snapshot. Every row that it was given was right.

**Cause:** A retired version is dropped once no reader holds it. A read that is under way then fails as if the relation had been dropped,
since `node::errors::dropped` and `Catalog::check_existed` don't ask whether its lineage goes on.

Pausing the nodes for 25 s did not show it again. A client that stops reading for 40 s across the `ALTER` did, 5 times of 5.

**Fix:** A subscription whose version is gone, while all that it names lives on, ends with `OUT_OF_RANGE`.

**Test:** `tests/subscriptions/test_stalled_across_alters.py`.

**Cost:** None.
