# An upgrade can cut a long answer short

**Shows as:** A slow read of a view with a hot key has given its first row when the last node of an old build is drained. It ends with
`UNAVAILABLE`, "depots was built again while it was being read", though reads of views are meant to wait in an upgrade. A subscription
gathers its snapshot, and any large time, in the same way. No answer is wrong.

Among nodes of one build the same read went on through a drain, since the nodes that stay keep the view and its hot keys.

**Cause:** In a new generation a read asks again for the places whose owners have given no row yet. A view that has been computed
again may spread other keys, or cut them into other pieces. Those places then hold some rows that were given, and lack some that were not.

**Fix:** At first only in part: [a read starts over](bug-new-a-read-was-refused-when-its-view-was-computed-again.md) if it has given no row.
Now [an upgrade computes no view in place](../620-how-do-two-builds-share-a-cluster.md). Most views are kept, with their hot keys. The others get a
successor, and a read goes on with the former version. That was dropped 20 s after the switch, which would have cut long reads in a new way. It now stays
for as long as a reader holds its time, which is at most ten minutes. The cost is its memory for that long, also after `ALTER`.

**Test:** `tests/upgrades/test_upgrades.py`, for a drain and for a rebuilt view.
