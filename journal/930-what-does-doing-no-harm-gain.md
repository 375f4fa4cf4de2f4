# What does doing no harm gain?

## The problem

Entries [860](860-when-does-a-remedy-cost-more-than-its-trouble.md) to [862](862-can-one-table-judge-health.md), [875](875-what-may-a-returning-node-cost-the-others.md) and [876](876-what-must-entering-a-generation-wait-for.md)
were each shown in the simulation or in a small test, and none of those says what freshness they buy. The target on one noisy machine is a p99 within 2 s, every trouble within 2 s, and no generation without a trouble.

## How we measured

We ran release builds of 7f0a0307 and 3d500cd0 in turn, with seeds 1, 2 and 3, on a quiet machine of 32 cores (a virtual AMD EPYC with 128 GiB). 3d500cd0 has those entries and the trace of [890](890-how-does-a-tick-say-what-it-waited-for.md).
It does not yet load a new owner first. The two builds differ in much else, so these figures are for all the changes together.

The day was played by an outside script, of which `benchmarks/noisy_day.py` is a port. The port itself gave none of these figures. Its command for the same day is

    taskset -c 0-17 python -m benchmarks.noisy_day --seed 1

Fourteen nodes have one core, three workers and a thief each. They hold 31 million parcels in three copies, and take 840,000 updates a second. At second 65 one disk begins to take 0.8 s a sync, for 30 s, and at 67 a node is started.
A node falls silent at 115, and the coordinator at 145. From 170 the load is as fast as the cluster takes it, for 20 s.

## Every run

Each cell has seeds 1, 2 and 3. Every answer was right in all six runs, and no node panicked.

| | 7f0a0307 | 3d500cd0 | Target |
| --- | --- | --- | --- |
| Generations after the founding | 23, 17, 39 | 7, 7, 6 | |
| Those that no trouble called for | 11, 9, 31 | 0, 0, 0 | 0 |
| Median freshness, s | 0.86, 0.50, 2.33 | 0.31, 0.39, 0.47 | |
| p99 in the first minute, which is calm, s | 1.0, 0.9, 2.1 | 1.2, 1.3, 1.5 | 2 |
| p99 in the second | 6.4, 5.0, 26.5 | **2.4, 3.2, 2.7** | 2 |
| p99 in the third | 4.8, 2.5, 126.8 | **2.6**, 1.8, **2.5** | 2 |
| Worst freshness in the calm, s | 1.3, 1.3, 5.2 | 1.5, 1.6, 1.9 | 2 |
| From the slow disk on | 7.0, 5.4, 27.1 | **3.1, 3.4, 3.1** | 2 |
| From the silent node on | 7.5, 3.5, 29.2 | **4.4, 4.6, 3.7** | 2 |
| From the silent coordinator on | 6.6, 3.5, 127.5 | **4.3, 3.6, 3.5** | 2 |
| Views computed from their tables | 0, 0, 19 | 0, 0, 0 | |
| Loading, million rows a second | 4.5, 3.3, 4.1 | 5.4, 4.0, 4.1 | |
| Taken in overload, million updates a second | 2.6, 2.8, 1.0 | 3.1, 3.8, 3.0 | |
| The same, over the rate of loading | 0.58, 0.85, 0.25 | 0.58, 0.95, 0.73 | |
| Worst freshness in overload, s | 46, 29, 119 | 28, 25, 29 | |
| CPU time of the whole run, with thieves and load, s | 2,490, 2,270, 2,965 | 1,946, 2,154, 2,153 | |

**The needless generations are gone, and so is the collapse. The target of 2 s is missed in every trouble of every run.** The worst minute's p99 is below the old build's range.
The silent node and the silent coordinator are within that range: on seed 2, where the old build did little harm to itself by then, the new one was no better, and for the silent node it was worse.

A batch is charged to the part of the day in which it was due, with a second's allowance. So on seeds 1 and 3 the new build's figure for the silent node is of batches that were due just before the coordinator fell silent.
Around the node's own silence they had 3.5 and 3.0 s. The target for overload is nine tenths of the best rate in the same mix. That rate was not measured, and loading is another mix, so these runs don't settle it.

## What the causes of generations show

| Cause in the log | 7f0a0307 | 3d500cd0 |
| --- | --- | --- |
| Shed, because other processes take its cores | 5, 4, 14 | 0, 0, 0 |
| Has joined | 7, 6, 16 | 1, 1, 1 |
| Shards are moving | 8, 4, 5 | 3, 3, 2 |
| Shed for its disk | 1, 1, 1 | 1, 1, 1 |
| Evicted, because it did not answer | 2, 2, 2 | 2, 2, 2 |
| A new coordinator | 0, 0, 1 | 0, 0, 0 |

The seconds below are those at which a generation began, and are good to about one.

- **Shedding for cores, and the returns that followed, made 46 of the old build's 79 generations.** On seed 3, eight of the 14 sheddings came from second 170 on, and the overload's backlog took two minutes to clear. Its 127.5 s are of batches that were caught in that.
- **The slow disk goes at second 66 or 67,** where it went at 71, 73 and 76. Freshness then was 3.1, 3.4 and 2.5 s, against 6.5, 5.4 and 9.4.
- **The new node is let in at 82 or 83,** and no longer at 68 to 70, while the slow disk was still a member. That is the whole bound of 15 s each time, so the cluster apparently never counted as calm in that time.
- **Silent nodes are evicted one or two seconds after they stop,** about a second sooner than before. Yet they cost 3.0 to 4.6 s, so quicker detection alone would not be enough.
- **Freshness worsens after the disk is mended** at second 95, to 2.1, 2.5 and 3.1 s, and we don't know why. Seeds 2 and 3 had a move at 105 or 106, but seed 1 had no generation then.
- No generation names the return of the node whose disk was mended. A generation gives only its first cause, so the node may have come in with the eviction at 116. We did not keep the logs to tell.

## What is left

In the calm, the worst freshness of each five seconds alternates between 0.3 to 1.4 s and 0.8 to 1.9 s. That period suggests the checkpoints, though we did not trace it. On seeds 1 and 2 the peaks are higher than the old build's, which had shed its most crowded machine for part of that time.
So the calm alone uses most of the 2 s, and a trouble that meets a peak can't fit. No rule about who goes will mend that: it needs ticks that overlap, checkpoints that don't show, and a quicker catching up after a loss.
