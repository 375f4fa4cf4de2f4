# Empty seeds that still have `--expect` found a new cluster

**Showed as:** Both seeds lost their disks while the third node, which had the data, was down. Started with their first command,
they served an empty cluster.

**Cause:** Their flags and disks are those of a first start, and the only node that knows better is out of reach. It is what
remains of [51b](bug-051b-empty-seeds-founded-in-silence.md).

**Fix:** [`deltrie init`](../340-who-may-found-a-cluster.md) replaces the flag. No fix is possible while one command both founds a cluster and restarts a node. Each case has a twin in which the nodes must go on,
and in which they have the same disks and flags, and hear the same.

- *All seeds are empty, and no other node calls.* The twin is a first start. Nodes that joined later are in no seed's flags, so the seeds
  have nobody to ask, and a node may be away for longer than any wait.
- *Two of three are empty, and took writes without the third.* In the twin all three stopped when the third did, and two disks were lost.
  That is within the budget of three copies, and the same commands must bring the cluster back. The third disk can't show that it is behind,
  since the others went on only after the last that it heard.

What can be known is used. Nothing is founded while a node with data calls, [whatever its build](bug-new-empty-seeds-ignored-a-node-of-another-build.md).
One that calls later keeps its folder, and the seeds name it. In the new cluster, an old producer is told of the gap in its numbers,
and a reader of an old time is refused, since no relation existed then.

**Test:** `tests/operations/test_init.py`, `test_seeds_that_have_lost_their_disks_do_not_serve_in_place_of_the_old_cluster`.

**Cost:** A first start takes one more command.
