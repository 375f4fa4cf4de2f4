# A takeover on full disks empties views

**Found by:** [a measurement of filling disks](../430-what-stops-first-on-a-filling-disk.md), which left it as a margin that was too thin.

**Showed as:** Three nodes of 320 MiB, with disks of 400 MiB, were filled through a table and three views of all its rows. One was killed. All three views then gave SQLSTATE 53200, while the table read rightly. They were right again about 12 s after the node was started.

**Cause:** Inserts stop while a disk still has room for deletes, but not for a lost node's share of the views. The heirs can put that neither in memory nor on disk.

**Fix:** None, and none was tried. Once the node is lost there is no room to find. Inserts would have to stop earlier, by each node's share of all the views of its neighbours, which takes that room from every cluster that loses no node.

**Test:** `tests/known_bugs/test_full_takeover.py` is expected to fail. It excuses only that error, and only while the node is away.
