# How is a straggler found, and what is done about it?

**The problem.** Every tick waits for every node. At full size, delaying one machine of 64 by 100 ms took p99 freshness to 18 s, and
it was never dropped: eviction knew only silence, a tick left unfinished for 6 s, and a sync of over 0.75 s.

**Options.**

| Option | Verdict |
| --- | --- |
| Blame whoever votes last | Not built. After an all-to-all everybody is equally late, and a hot key's owner would be blamed. |
| Give a slow node smaller shards | Not built. A pausing or distant node holds up each barrier, however little it owns. |
| Each node measures itself, and one that stands out while ticks are late is evicted until it is well | Chosen (8d2aacf). |

Nodes measure pauses, waits for cores, a test sync and round trips to three peers. None of these rises by waiting for a peer.
Shedding is an ordinary eviction, so the quorum rule and the recovery are untouched. It replaces the separate rule for slow disks.
The era lists who is shed, since a slow coordinator's successor would otherwise let it straight back in.

**Measured** with release builds: six nodes, a core each, 1.2 million updates a second, on a machine whose load average was over 200.
One node had its trouble for 30 s. One run each, and every answer was right. Freshness in seconds:

| Trouble | Build | Shed after | Worst in the first 10 s | p99 in the next 20 s |
| --- | --- | --- | --- | --- |
| Stopped for 400 ms of every 500 | f0d07c3 | never | 13.2 | 18.3 |
| The same | 767464c | about 4 s | 3.1 | 0.45 |
| The same at 2.4 million, near the cluster's limit | before 8d2aacf | about 4 s | 8.3 | 2.7 |
| Stopped for 1 s of every 10 | 767464c | the second stop | 1.3 | 1.4 |
| Twelve busy loops on its core | 767464c | **never** | 25.8 | 21.1 |

The last row led to a further rule, for machines with no idle core. It has been checked only against that run's figures. Distance and slow
disks were tested for what is decided, with real processes, and not timed. In the simulation each trouble is shed in 3.5 to 6.3 s.

**Wrong guesses.**

- We took a sleep that overruns for a pause. On the overloaded machine that shed a healthy node in one of 117 tests, whose
  thread had only been waiting for a core. That wait is now subtracted (767464c), and it takes two slow syncs to count.
- We took the threads' wait for cores to show a rival. But a node's own threads wait for each other: on one core each, nodes waited two
  or three times as long as they ran. What other processes take from its cores now has to stand out too.

**The cost.** Ten small messages a second for each node, which we won back by sending no heartbeat just after a vote. Requests at a node
are refused as it is shed. A machine whose cores are merely slower looks like one with more work, and stays.
