# A takeover on full disks empties views

**Found by:** [a measurement of filling disks](../430-what-stops-first-on-a-filling-disk.md), which left it as a margin that was too thin.

**Showed as:** Three nodes of 320 MiB, with disks of 400 MiB, were filled through a table and three views of all its rows. One was killed. All three views then gave SQLSTATE 53200, while the table read rightly. They were right again about 12 s after the node was started.

**Cause:** Inserts stop while a disk still has room for deletes, but not for a lost node's share of the views. The heirs can put that neither in memory nor on disk.

**Fix:** Once the node is lost there is no room to find, so inserts stop earlier. In a cluster of three or more nodes that has a view or an index, each node keeps room for what it would inherit and could not hold in memory.
It takes its neighbours to own as much as it does. Views stop being saved that much earlier too, so they never take room from inserts. Another program can still take this room.

**Test:** `tests/disks/test_full_takeover.py`.

**Cost:** A cluster whose rows exceed its memory holds less. With three nodes, each keeps free about half of what it owns, and with more heirs less. One that fits well within its memory keeps nothing more.
