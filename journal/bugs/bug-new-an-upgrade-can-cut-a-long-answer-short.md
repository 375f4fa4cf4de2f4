# An upgrade can cut a long answer short

**Shows as:** A slow read of a view with a hot key has given its first row when the last node of an old build is drained. It ends with
`UNAVAILABLE`, "depots was built again while it was being read", though reads of views are meant to wait in an upgrade. A subscription
gathers its snapshot, and any large time, in the same way. No answer is wrong.

Among nodes of one build the same read went on through a drain, since the nodes that stay keep the view and its hot keys.

**Cause:** In a new generation a read asks again for the places whose owners have given no row yet. A view that has been computed
again may spread other keys, or cut them into other pieces. Those places then hold some rows that were given, and lack some that were not.

**Fix:** Only in part. [A read now starts over](bug-new-a-read-was-refused-when-its-view-was-computed-again.md) if it has given no row, and holds its first rows back,
which saves short and quick answers. Holding every answer whole would take unbounded memory. Not tried: asking all owners for the rows that
the old hot keys put at the missing places, which changes the protocol.

**Test:** `tests/known_bugs/test_reads.py`, which is expected to fail.
