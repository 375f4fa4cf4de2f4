# Is there one large cost left?

## The problem

At 47,000 updates a second a worker, the aim was a third of c356bd0's CPU. For an idle node it was 1% of a core, and at full speed 0.6. We looked for one cause that
would explain much of each gap. **There is none, and all three aims are still missed.**

Profiles are by `perf record --call-graph dwarf`, of pinned nodes on a machine with a load of 30 to 600. There, one build's cost moved by a fifth between runs.

## Where the time goes

Percent of all nodes' CPU, in one profile each.

| | Idle, four empty nodes | 47,000 a second, 23.4 million parcels a worker | Full speed for 50 s, two nodes of 20 million |
| --- | --- | --- | --- |
| Workers | 5 | 29 | 62, of which spines' merges are 17 |
| The network's threads, parking and waking | 21 | 9 | 2 |
| Raft and greetings, less their share of the next row | 18 | 3 | |
| Reading and answering other nodes | 12 | 8 | 6 |
| Producers' batches, and all HTTP/2 | | 17 | 4 |
| Subscribers | | 5 | 1 |
| Writing checkpoints | | | 13, of which merging is 10 |
| The search for stragglers | 9 | 1 | |
| The scrub | | 3 | 1 |

An idle follower runs a thread 280 times a second, for 70 µs each time. A batch of 780 rows takes about 400 µs to receive and check, and no step of that is over a tenth.

## What was kept

| Change | Share of the light load before | After |
| --- | --- | --- |
| The scrub leaves reading ahead to the system. Each step of 2 MiB had asked for the next 16 again, and each record had evicted the last 16 again. | 3.3 | 0.8 |
| A run keeps the running sums of its chunks' sizes. Shards are weighed twice a second, which had visited every chunk three times. | 1.4 | 0.2 |
| The chores of sessions and connectors [wake with the others](511-what-does-an-idle-node-do.md). This is their thread. | 1.0 | 0.8 |

The first two also spare an idle node that has data, and the second cost grew with it. An empty follower took 1.9 to 2.1% of a core before, and 2.0 to 2.1 after.
Whole runs could not show the gain. On a quiet machine, 0b552993's light load cost 0.80 of c356bd0's, where an earlier sitting had 0.70.

## What failed

CPU for an update under the light load, over that of an unchanged cluster beside it. The two changed cores between the runs.

| Tried | Two runs | |
| --- | --- | --- |
| The program's code in huge pages | 1.05, 0.98 | We had blamed misses of the TLB, in 150 MB of code. |
| One thread for the network on a node of one core, in place of two | 1.17, 0.85 | We had expected a sixth from fewer wakings. |
| No thread preempts another (`SCHED_BATCH`) | 0.96, 0.81 | p99 freshness rose from 203 ms to 240, and lookups would wait for the worker. |

One merge for both a base and its spine [had been put at 45 ns](570-is-full-speed-lost-to-idle-cores.md). From this profile we calculate under 5% of an update, since a base would
then have to read all the garbage that the spine's own merge now takes away. It was not built.

## What is left

Only fewer events would halve the fixed costs. For an idle node that means fewer heartbeats, and so less slack in detecting failures. Under a light load it means
longer ticks, which the aim of 250 ms forbids, or reading a tick's small batches all at once, which we put at 6%.
