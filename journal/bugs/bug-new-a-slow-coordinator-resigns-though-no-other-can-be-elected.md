# A slow coordinator resigns though no other can be elected

**Showed as:** Among three real nodes, each sync of the coordinator took 1 s, and the link between the other two was cut. No write was acknowledged in 90 s,
now as at 1e53fc6. Writes went on within a second of mending both, and nothing was lost. It breaks P49 of [the promises](../641-which-of-the-first-promises-were-kept.md).

**Cause:** A coordinator whose syncs take over 750 ms resigns if the other voters are a majority. It does not ask whether they reach each other.
Here they don't, so each election needs the slow node's vote. The logs show that none gave a coordinator. Why not was not traced.

**Fix:** It has the voters ping each other, and resigns once one of them reaches a majority without it, or its own disk has hung for 10 s. Nor does it
[shed itself](../342-what-should-a-coordinator-inherit.md) for nodes that can't reach each other.

**Cost:** A round of pings before such a handover.

**Test:** `tests/failures/test_slow_bridge.py`.
