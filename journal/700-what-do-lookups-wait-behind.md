# What do lookups wait behind?

[Journal 591](591-how-far-is-serving-from-its-aims.md) left 10,000 lookups a second a worker, beside Larchmont, with a p99 of 26 to 640 ms. The aim is 5.

All that follows ran on four pinned cores of a machine with **a load of 220 to 820 on 32 cores**, with 2 million parcels a worker. `pgbench -M prepared -R` read whole parcels through 64 connections.
A lookup's time runs from when it was due. The same work took 1.7 to 3.1 cores from one run to the next, so only large differences mean anything.

## Three causes

**Another thread's turn on the core.** We had expected a lock or a worker's step, but a lookup needs neither. Linux lets a running thread finish its slice of about 3 ms before one that has just woken may run.
From 6.12 on, a thread may ask for a shorter slice, and then goes first, with no more share of the core. That needs no privilege. The slices were set from outside on running nodes, in turn. These are medians of six runs of 2 s.

| p99, ms | One node, 40,000 a second | Four nodes of one core, 16,000 a second |
| --- | --- | --- |
| As it was | 140 (27 to 361) | 18 |
| Workers ask for 10 ms | 73 (21 to 227) | 16 |
| SQL threads ask for 0.1 ms | 41 (2.7 to 252) | 16 |
| SQL's and the network's threads ask for 1.5 ms | 24 (12 to 64) | 15 |

We chose the last, since it never puts a query ahead of a heartbeat, but with 0.6 ms, which is under the default on any number of cores. We did not try lowering the workers' priority, as other programs would then take their cores.
At full speed an update took 329 ns with it and 339 without, over ten stretches of each in turn.

**The machine.** With the job slowed to 1,000 updates a second, four runs had a p99 of 3.9, 31, 495 and 868 ms. So the long tails don't need the job. At this rate the node and its client have little to spare, and a slow moment leaves a queue.

**Calls between nodes.** On four nodes of one core, 16,000 lookups a second and the job took 2.6 to 3.5 cores. Few lookups share a call at that rate, and each needs a probe and the voters' word.
They answered 22,000 to 30,000 of the 40,000 a second, before and after. A read under a lease would need no voter, but would be wrong under a clock that jumps.

## The result

| One node, three runs of 15 s, in turn | Before | After |
| --- | --- | --- |
| Median, ms | 1.36, 2.20, 1.15 | 0.44, 0.40, 1.79 |
| p99, ms | 41, 54, 31 | 31, 10, 109 |
| p99 from when it was sent, ms | 4.3, 4.7, 4.4 | 3.2, 3.1, 4.5 |
| The job's p99 freshness, ms | 211, 221, 213 | 224, 232, 217 |

**The aim is still missed here,** and one run of three was worse. It wants measuring on a quiet machine. The new build still had the prefetching that is described next.

## What failed

| | Commit | Result |
| --- | --- | --- |
| Prefetch each run's chunk before any is searched. The probe is a quarter of a lookup, and nearly all cache misses. | 47cbf356 | The probe's share of the profile, over the kernel's, was 0.73 before and 0.72 after. The stalls only moved. |
| Send the probe and the question for a voter in one packet, and answer both on the link's task | 84428457 | On three nodes, over seven rounds: 53 µs a lookup for 49 with 64 clients, and 305 for 332 with one. |
| One thread for the network, and not one for each core | not committed | 1.42 times the rate on three nodes, but from 0.67 to 1.57 in five rounds. One long poll would then silence the node. |

## What is left

On three nodes, the node with the clients spends 34% of its time in the kernel sending answers, 21% in the lookup itself and 13% on calls. It has two of the four cores, so it can't be level with PostgreSQL unless a lookup costs half of PostgreSQL's.
Beside writes, one node spends 25% sending answers, 14% probing, 10% in workers and 6% binding each `INSERT` of 100 rows again.

As medians of three runs over PostgreSQL, with 64 and 256 clients: one node 1.15 and 2.68, beside writes 0.92 and 1.44, and three nodes 0.31 and 0.79. In one run beside 256 readers, the node took only 11,300 of the 20,000 rows a second.
