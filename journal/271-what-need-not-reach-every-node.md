# What need not reach every node?

**The problem.** The status made a link from the asking node to every member. And each generation sent the whole catalog, of up to
16 MiB, to nodes that already had it, while writes waited.

**The status** is now asked of one node in each 32, which asks the rest (`exchange::survey`). If that one fails, its group is asked directly.
A second relay would save those links too, but could fail in turn, and a living node must not be shown as down. In the test, 70
nodes answer over three links.

**A large catalog** is left out of the era the first time that it is sent. A node that lacks that version ignores it, and the repeat, which
was always there for lost messages, has all of it. We did not add a message to ask for it: a node that joins has been sent the catalog
beforehand, so it is mostly cold starts that wait for the repeat, half a second or more for each level of the tree. Small catalogs go as before.

Neither has been timed in a large cluster. **Scans** still make a link to each owner, since relaying them would send every row twice.
