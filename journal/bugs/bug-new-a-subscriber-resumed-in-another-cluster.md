# A subscriber resumed in another cluster

**Found by:** a model that tested operations from outside.

**Showed as:** A subscriber of one cluster resumed on its restored copy, and kept a row that the copy lacks.

**Cause:** A time is a millisecond, and two busy clusters share many.

**Fix:** In part. An origin names its cluster, and the libraries give it. No node can mend the rest. A request with only a time is, byte for byte, that of a true subscriber of this cluster which stopped at that tick, and the guarantees say that this one is served. So only these ways are left:

- Clusters never share a time. But a time is documented as a millisecond, and clusters don't know of each other. If each took one of N residues by its id, one pair in N would still share all their times, and every write could wait N ms. A restored copy could avoid its original's residue, which would mend that one pair at the same price. That is what we built.
- A bare time is refused. `SUBSCRIBE ... AFTER` has no other form, and released clients send no other.
- Only times are served that this cluster has sent to a subscriber. That needs a durable write for each delivery, and still fails if both clusters have subscribers.
- A time carries its cluster in more digits. But `current_tick()` is documented as milliseconds, and views compare it with their rows.
- A subscriber also says what it holds, by a checksum. That is an origin by another name, and the documented `SUBSCRIBE v AFTER 1799050000123` has none.

So every full fix refuses or changes a documented program.

That list is complete. Let two clusters, which know nothing of each other, each give the time T to a client, as the test has them do by `current_tick()`. The second gets `AFTER T`. Its own state and the request are the same whichever client sends it, so it serves both or neither, and it must serve its own. A fix must therefore keep any two clusters from ever giving the same time. A cluster that answers within N ms has one of every N milliseconds, so of any N + 1 busy clusters two share a time. With longer times, released programs no longer get milliseconds.

A cluster takes even times with its first backup, and a restore gives its cluster the others than the backup's. The choice is an entry of the catalog, so it outlasts coordinators. We also weighed keeping to a parity only while that costs no wait. But then the bug returns just when both clusters are busiest.

**With only a time the bug is still open** between unrelated clusters, between two copies, and for a copy that was made from a dump. Any reader can make a dump, and that should not slow the cluster.

**Test:** `test_an_origin_in_another_cluster_is_refused` in `tests/subscriptions/test_resuming.py`, and `tests/backups/test_restored_copies.py`. `tests/known_bugs/test_resuming_elsewhere.py` has the rest.

**Cost:** A cluster that has been backed up or restored has at most 500 ticks a second, and not 1,000. That limits a lone client which waits for each write, and which [made 520 to 571](../780-what-did-the-fixes-cost.md). On a machine too busy to reach that limit, it made 135, 160 and 114 after a backup, and 125, 144 and 131 without. Its times can be 2 ms ahead of the clocks.
