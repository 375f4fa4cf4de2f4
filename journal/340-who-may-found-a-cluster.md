# Who may found a cluster?

**The problem.** One command both founded a cluster and restarted a node, and only the flag `--expect` told the two apart. The guide said
to take the flag away after the first start, but a unit file keeps its flags. Seeds that then lost their disks
[served a new, empty cluster](bugs/bug-new-empty-seeds-with-expect-found-a-new-cluster.md), and two empty disks of three
[dropped the last writes](bugs/bug-new-a-write-on-two-lost-disks-of-three.md) unasked.

**Options.** These were argued, and only the last was built. Speed plays no part.

| | Why not |
| --- | --- |
| Keep the flag, and note in the folder that it has been used | The note is lost with the disk, which is the case that matters. |
| A command that formats each folder before its first start | It must run on every machine, so it ends up in the start script, and formats a lost disk too. |
| One request, which the node keeps until it can be met | A request that the operator gave up founds a cluster days later. |
| **A request that acts on what it finds, and is repeated by the command** | |

**The choice.** `deltrie init` posts to any node ten times a second. The node passes the request on to the first seed, which founds as before, and
to the voters. A voter with an empty log counts towards a majority only once a request has excused that very reading of its disk. That
happens during a founding, or with `--accept-loss` while lost disks are all that the cluster waits for. So a flag that is given too early
accepts no later loss.

**What the flag also did.** It paced the greetings of a large cluster, so greetings now carry the number of nodes. And it told the first
coordinator how many members to wait for, which a voter now takes from the request that excuses it.

**Cost.** One more command at the first start. A founding that is interrupted between its first entry and its first election waits for the
command to be run again. An operator who runs it on empty seeds, while every node with data is out of reach, still gets a new cluster.
