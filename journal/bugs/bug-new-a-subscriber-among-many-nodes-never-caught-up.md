# A subscriber that fell behind among many nodes never caught up

**Found by:** a model that [ran a thousand nodes](../650-what-do-planned-changes-cost-at-full-size.md#a-thousand-nodes).

**Showed as:** One subscriber fell behind by nearly a second each second. After a failure many did, and their load kept the cluster slow.

**Cause:** This was read from the code, and not traced in that run. A poll asked for all that a subscriber had missed. If that did not fit, it was fetched from every owner, sixteen at a time, over links that had first to be made.
What changed meanwhile then did not fit either. On one machine with 40 nodes, a subscriber that resumed 32 MB behind had its node open 22 new connections.

**Fix:** Above sixteen members, such a subscriber polls for stretches of ticks, through the relays (`read::stretches`). A stretch that does not fit is followed by a quarter of it, and one that fits by twice as much.
The same subscriber's node now opened 5. A single tick that fits no poll is still fetched from every owner, and so are the net changes of a subscriber that merges.

**Test:** `tests/subscriptions/test_lagging_subscribers.py`. It shows the path. The lag without end needs hundreds of machines, so it was neither reproduced nor seen to be gone.

**Cost:** About every third poll of a catch-up does not fit, and is wasted.
