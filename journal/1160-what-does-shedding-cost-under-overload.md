# What does shedding cost under overload?

**The question that needs many machines:** does a cluster of full size still collapse at 20 million updates a second, once it puts up with a stalled disk? And how does it go through a bad day on the present tick?
On one machine all nodes share a disk, so none stalls alone, and no heir has gigabytes to copy.

## The problem

In [1030](1030-what-should-a-slow-machine-be-given.md#at-full-size) one sync of 1.5 s shed a machine, seven more followed, and views were 236 s behind. [The rule](861-when-is-a-slow-node-as-bad-as-a-dead-one.md) was that a node goes once it has cost as much as
going on without it would, and it took that price to be a second. That holds only while the others have time to spare.

## The choice

A cluster is *overloaded* once its ticks have missed the beat, by taking over 500 ms, for 6 s longer than they have kept it. A node that was to blame has gone by then, unless it is needed or only lacks cores. A slow node then gets 6 s, and a silent one its whole second.

| Not chosen | Why |
| --- | --- |
| Going by the votes' `backlog` | Ticks are sized by CPU, and by calculation those of 1030 carried less than that allows. They were long for waiting. |
| Adding the lateness that the node does not explain to its allowance | By calculation, a disk that is slow for 60% of the time would never earn its shedding. |
| Forgiving one stall, and no more | Under overload, syncs of 0.4 s came several times on a machine that we had not troubled. |

In the coordinator's simulation, stalls of 1.5 to 4 s cost an overloaded cluster no generation, and with the rule taken out the first one does. **The cost:** a disk that stays slow goes after up to 8 s there, and not 3.
One test demanded 3 s of machines that missed the beat. It now demands that of saturated machines that keep it, and 8 s of the others, which must also sit out a trouble of 3 s.

A second reader found that the rule reaches further than its name. One machine that is kept though it lacks cores makes the cluster overloaded, and in the simulation another's hung disk then goes after 6.2 s, and not 1.2.
A cluster so large that its calm ticks take over 500 ms is overloaded for good. We left both, since such clusters have no time to spare either, but measured neither on real machines.

## The first run

64 machines as in 990, whose hosts took 12 to 14% of all time. The build was 65699153 and this rule. Every answer was right.

    --parcels-per-worker 23.44M --phases steady:60,steady:180@20M,steady:600

| | 6 million, 60 s | 20 million, 180 s |
| --- | --- | --- |
| Million updates a second taken | 6.0 | **18.0** |
| Freshness: p50, p99, worst, s | 0.7, 2.02, 2.6 | 6.6, 37, 70 |
| The nodes' CPU, ns an update | 3,449 | 1,927 |
| Idle cores | 55% | 37% |
| Generations, all for the relief of slow machines | 3 | 5 |

**It did not collapse, and evicted nobody. But that does not show the rule's gain,** since no sampled sync took over 0.6 s on these hosts. Producers were served unevenly: one load machine's were 3 to 6 s behind while others' reached 70.
Within about 25 s of the load's return to 6 million, views were fresh again.

The bad day followed, at 6 million:

| Trouble | Worst freshness, s | What the cluster did |
| --- | --- | --- |
| Four busy loops on a machine | 2.01 | Relieved it, in two generations |
| A delay of 100 ms | **3.1** | Shed it, but only after 34 s, in which views stayed fresh |
| A disk of 20 operations a second | **4.7** | Shed it after 2 s |
| A node killed, and started 3 s later | **3.8** | Three generations |
| A machine destroyed | **3.8** | Repaired in 47 s |
| The coordinator cut off for good | 2.9 | Evicted it after 1.6 s |
| Another machine destroyed | **12.1** | Views took 17 s to be fresh again |

The p99 of its minutes was 1.7, 1.4, **2.5, 3.7, 2.7, 3.1, 2.3, 9.3 and 3.1 s**. Four more generations relieved machines that we had not slowed, and one of them, together with the slow disk's return, cost 4.4 s.

**The last loss fell on heirs whose hosts were crowded.** For ten seconds the critical path was the wait for a core on three of them, with 1.5 s in one tick. Repair's least rate is 48 MB/s on such a node, which otherwise sends about 10.
We did not lower it, as repair already took 47 to 61 s.

## The second run

64 other machines, whose hosts took 13%, and ten of four cores for the load. The build was 914131d2, with [1140](1140-where-do-the-seconds-after-a-loss-go.md)'s checkpoints and [1161](1161-why-did-a-warm-move-hold-the-views-back.md)'s handover. Every answer was right.

    --parcels-per-worker 23.44M --phases steady:600,steady:480,steady:180@20M

| | Ten calm minutes | The bad day | 20 million, on the 61 that were left |
| --- | --- | --- | --- |
| Million updates a second taken | 6.0 | 6.0 | **18.9** |
| Freshness: p50, worst, s | 0.74, **3.3** | 0.64, **12.4** | 24, 77 |
| p99 by minute, s | 1.6, **2.5**, 1.3, 1.1, 1.6, 1.7, 1.3, 1.5, 1.6, **2.4** | 1.2, 1.8, **6.2, 9.8, 2.7, 2.9, 2.2**, 1.7 | 58, 55, 55 |
| Generations | 11, all for relief | 16 | 5, all for relief or moves |

In the calm an update cost the nodes 3,077 ns, peers got 163 bytes for it, and the cores were 58% idle.

| Trouble | Worst freshness, s | In the first run |
| --- | --- | --- |
| Four busy loops on a machine | Under 1.9 | 2.01 |
| A delay of 100 ms, shed after 14 s | 2.4 | 3.1 |
| A disk of 20 operations a second | **12.4** | 4.7 |
| A node killed, and started 3 s later | **3.2** | 3.8 |
| A machine destroyed | **3.2** | 3.8 |
| The coordinator destroyed; in the first run, cut off | **4.7** | 2.9 |
| Another machine destroyed | **3.02** | 12.1 |

Shards were short of copies for 54 s at most. The hosts differed, so the columns don't show what any change gains.

- **The rule did its work at 20 million.** We capped three disks in turn at 10 operations a second, for 2 or 3 s. Ticks waited 1.6, 0.5 and 2.9 s for them, and nobody was shed. In 1030 a sync of 1.5 s began the collapse.
- **It is not fresh there.** Nine load machines saw 3 to 7 s, and 17 at the end. The tenth saw up to 56 s, and we did not find out why. Some batches were 77 s late.
- **The slow disk was the worst trouble.** It was shed after 8 s, which cost 6.9 s. Idle, it seemed well, so it was let in again 20 s later while still capped, and ticks then all but stopped for 10 s until it was evicted.
  In the first run it went after 2 s. We don't know whether the rule of overload caused that difference: the coordinator's log was lost with its machine.
- **The handover works at this size.** Of 244 takeovers of shards that had been read ahead, 236 had no view to catch up. Of the 8 others, 6 were in evictions. No planned switch in the calm minutes had a rebuilding, where five of six had in the first run.

The two runs took about 165 core-hours.
