# When does a remedy cost more than its trouble?

## The problem

Views were to be fresh within 2 s, and at full size they never had been through a whole bad day. We traced every tick of 7f0a0307 on 32 virtual machines of two cores,
whose network is a tunnel on those cores. They held 1.5 billion parcels, took 3 million updates a second, and had 500 subscribers. Seven troubles made 98 generations.
A second run on the same machines had shedding for cores switched off, and was left calm. Every answer was right at the end of both.

| | 7f0a0307 | No shedding for cores |
| --- | --- | --- |
| Loading | 146 s | 117 s |
| Until subscribers had their snapshots | 110 s | under 20 s |
| Generations by then | 30 | 1, and no more to the end |
| Bytes sent for an update, in the calm | 320 | 120 to 190 |
| p99 freshness in each minute of the bad day, s | 2.8, 2.2, 5.4, 10.7, 2.9, 9.5, 2.9, 2.7, 6.2; the worst was 12 | not run |
| Offered 10 million a second | took 5.1, on the 29 machines that were left | took 10.2, up to 9.5 s stale and 43% idle, with prototypes that make an update cheaper |

That switch is the only change that was tried on those machines. The rest was read from the first run's trace.

**Shedding for cores gained nothing.** It happened 26 times, and 18 of those nodes were back within 18 s, each with moves to follow. The ten under steady load did hit crowded hosts,
which lost 27 to 59% of their time. Six of them helped and four hurt: the median tick averaged 424 ms before, and 439 after. One machine had busy loops, and held ticks to 560 ms at worst. Without it they took 703.
While loading, half of the victims had lost more to their own tunnel than to their host, and the rate fell from 15 million a second to about 10.
Under overload the cluster held 9.1 million for 33 s, shed a machine, and then took 1.9 for 20 s and 5.4 after that. One heir computed for 1.5 s in a single tick, and was later 2% idle where the cluster was 50%.
The guard for overload ([343](343-when-is-a-slow-node-not-to-blame.md)) asked for at most 25% idle time, and barriers had left 39%.

**Planned generations came at the worst moments,** since only a generation's first 3 s were protected. A node was let in 4 s after another's disk had been flagged, and entering then waited 3.6 s for that disk.
Another was let in while a delayed machine held ticks at 429 ms. Every link was dialled again, one batch for a copy took 1.9 s, and the tick 2.7 s. Each generation also began the checkpoint again,
so none was saved for 80 s, and views stayed behind for 159 s.

## The choice

1. **Nobody is shed for cores.** It is reported. The exception is a node that is left under a tenth of its cores while a tick stands still for as long as a dead machine would hold it.
2. **Joins and moves wait** until ticks have been on time for 10 s, views are current, and no checkpoint is under way (`control::coordinator::calm`). All that wait join together.
   The wait ends after 15 s for ticks and views, and 30 s for a checkpoint, which unlike overload is sure to end. Time waited is not forgotten at a failure, or restarts 9 s apart would starve every move,
   as they did after [540](540-does-a-bad-day-pass-at-full-size.md). Ticks that have carried nothing for 2 s count as calm at once.
3. **Repair is exempt:** a former holder of a shard that is short of copies, any node while machines are too few, and the first step of a drain. A returning holder still waits out late ticks
   in a generation's first 3 s. We had meant to delete that rule, but 540 has what happens without it.

What each gains by itself, in the coordinator's simulation. The first row's old figure is from 7f0a0307, and the others' from a planted mistake that switches off the one rule.

| Case | Without the rule | With it |
| --- | --- | --- |
| Eight machines are crowded in turn, 20 s each, for ten minutes | 30 evictions, 96 generations | none |
| Three nodes start a second apart, just after a spell of late ticks | each joins at once | all join in one generation, once ticks have been on time for 10 s |
| A node starts while views need 8 s more | it joins at once | it joins when they are current |
| A node starts 2 s into a checkpoint of 22 s, and the next follows at once | it joins at once | it joins between the two |
| Never calm, and no bound | it has not joined after a minute | it joins after 15 to 23 s, and a drain ends |

The simulation has no model of what a generation costs, so it shows when they begin, and not the freshness that this buys.

**The cost.** A machine that is crowded for good sets the pace until an operator drains it. A busy cluster takes up to 15 s longer for a join, and as much again for each step of the moves.

**A mistake that the seeds found.** We first took a commit that added no updates for a sign of idleness. But when two ticks are voted before the first commits, the second adds none, and shards moved 3 s after a stall.

## What is left when the cluster does no harm

Even the calm run passed 2 s in three half-minutes of six. In the first run a tick's critical path was 39% workers that waited for a core, 33% links, 11% computing, 10% subscribers and 3% syncs,
and no machine had over 15% of the lateness. In steady state the cores went 7% to workers, 19% to the node's other threads, 19% to the tunnel and 13% to other guests, and were 42% idle.
Nine tenths of the waiting was in the guest's own run queue: a tick is a burst, in which the workers meet their own I/O. Crowded hosts were a fifth of the machines, and 57% of the path.
A tick took 286 ms, or 532 during a checkpoint.

The calm run went through these in turn, three times, for 35 s each:

| | Median freshness, ms | Worst | CPU, ns an update |
| --- | --- | --- | --- |
| As it was | 578, 478, 500 | 1,287, 1,270, 2,803 | 4,051, 4,446, 4,156 |
| Checkpoints, copying and the scrub at the lowest priority, which gained nothing | 545, 852, 497 | 2,278, 2,565, 1,207 | 4,164, 4,164, 4,754 |
| The prototypes for cheaper updates, with ticks on a beat of 250 ms | 406, 408, 455 | 1,438, 1,480, 1,377 | 2,833, 3,011, 3,080 |
| The same on a beat of 500 ms, which is too stale | 670, 686, 716 | 2,324, 2,184, 1,888 | 2,652, 2,653, 3,426 |

The gap that the pace leaves after a long tick nearly doubles its age. Replaying the trace with ticks that overlap cut those of over 1 s from 20% to 6%. But a crude trial on one machine, with four ticks open at a fixed
pace and stops of 100 ms that went round the nodes, was slower: medians of 665 to 778 ms, against 571 to 641. No remedy of the coordinator's helps with this part.
