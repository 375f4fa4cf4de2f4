# A late subscriber was told that its view was dropped

**Found by:** the combined audit, in seed 8106, the only one of ten that had it.

**Showed as:** A subscriber was over 10 s behind when every node was paused. An `ALTER` had given its view a successor 2 s after the subscriber's time. As the nodes resumed, it got `NOT_FOUND`: relation "tagged" has been dropped.
The view was still there. Its next try got `OUT_OF_RANGE`, which is the documented answer, and it went on from a snapshot. Every row that it was given was right.

**Cause:** This was read from the code and the record, and not reproduced. A retired version is dropped once no reader holds it. A read that is under way then fails as if the relation had been dropped,
since `node::errors::dropped` and `Catalog::check_existed` don't ask whether its lineage goes on.

**Fix:** None yet. A subscriber should be told that its time is too old. One-off reads use the same errors, so the place is probably `session::subscription`.

**Test:** None. It needs a hold that lapses in the middle of a read.
