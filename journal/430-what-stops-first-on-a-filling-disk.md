# What stops first on a filling disk?

**The problem.** Scratch files stopped at one and a half reserves of free disk, as saved views do, and inserts only at one reserve. In between,
inserts filled memory. The cluster then had no room for a takeover on disk or in memory, and the loss of a node emptied a view.

Four nodes of 512 MiB shared a file system of 3 GB. A table with an index and a view was filled until inserts were refused, and one node was stopped for 20 s.

| Scratch files leave | A node's memory near the end of filling | The view, once the node was back |
| --- | --- | --- |
| 1.5 reserves, at e22a7af | 375 to 402 MiB | Still emptied after 60 s, in another run |
| **0.75 of a reserve,** on top of c48fa81 | 312 to 320 MiB | Readable |

The builds differ in other ways too, and the second is a development build.

New copies stop at half a reserve. Scratch files stop before them, so that repair keeps some room of its own. We tried no other share.

**What is left.** The margin is the memory between the marks for spilling and for inserts, and a quarter of a reserve. Here the survivors reached 400 MiB.
A takeover of views that need more than that, on full disks, can still empty one.
