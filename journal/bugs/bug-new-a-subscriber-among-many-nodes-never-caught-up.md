# A subscriber that fell behind among many nodes never caught up

**Found by:** a model that [ran a thousand nodes](../650-what-do-planned-changes-cost-at-full-size.md#a-thousand-nodes).

**Showed as:** One subscriber fell behind by nearly a second each second. After a failure many did, and their load kept the cluster slow.

**Cause:** This was read from the code, and not traced in that run. A poll asked for all that a subscriber had missed. If that did not fit, it was fetched from every owner, sixteen at a time, over links that had first to be made.
What changed meanwhile then did not fit either. On one machine with 40 nodes, a subscriber that resumed 32 MB behind had its node open 22 new connections.

**Fix:** Changes are [pushed](../950-how-are-changes-pushed-to-subscribers.md), and a new generation goes on from where each interest stood, so a failure sends nobody to fetch.
A subscriber that is behind, merging or not, [fetches from all owners at once, through relays](../951-how-does-a-subscriber-catch-up.md), while later ticks wait for it on its node. That replaced a first fix, which polled for stretches of ticks.

**Test:** `tests/subscriptions/test_lagging_subscribers.py`, and the simulation, whose fetches take up to two relays. They show the path. The lag without end needs hundreds of machines, so it was never reproduced. [A later run of 1,000 nodes](../1162-are-a-thousand-workers-fresh.md) did not have it.

**Cost:** Above sixteen owners, fetched changes cross the network two or three times.
