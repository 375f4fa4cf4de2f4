# Where does a quiet cluster's CPU go?

## The problem

`benchmarks.many_nodes` stood at 0.71 of 7f0a0307's CPU, and the aim was half, with a p99 of 500 ms. **Both are still missed.** All of this and [1050](1050-what-need-not-be-sent-to-a-replica.md) together left the CPU as it was.

## The profile

Four of 64 nodes at 8e0aceb0, by `perf record --call-graph dwarf`. The profiler itself makes switches dearer.

| Workers | Switches and the runtime | Checkpoints | Flight's batches | Pushes and subscribers | Ticks' copies and log | Tails | The allocator, within all these |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32% | 19% | 17% | 12% | 4% | 4% | 3% | 8% |

No single function of ours is over 3%. A checkpoint is 48 files of about 300 KB on each node, every two or three seconds, so files cost more than their bytes do.

## What was tried

Runs differ by a tenth, so none of these shows alone. The figures are shares of one profile before and one after, and the second had 5.6 ticks a second against 4.

| Change | Alone |
| --- | --- |
| A small tick's input goes whole to the node's relay, which would merge the shares again ([955](955-how-do-a-nodes-workers-share-an-exchange.md) had left that). It stays below what counts as uneven, and needs ticks of under 50 ms. | The shuffle fell from 11.3% to 9.8%. The workers' CPU fell by 4 to 12% in three pairs. |
| A file's listing has its shard's bounds at hand | The index fell from 2.6% to 1.9%. |
| The checkpoint's timetable counted all the cluster's shards at every step | 0.75% to 0.07% |
| The allocator keeps 64 of each tiny size in a list, and resizes through it | **No gain showed:** 8.4% and 8.8%. |
| Thin link-time optimization | **None here:** 2,420, 2,390 and 2,579 ns against 2,428, 2,386 and 2,612. It was not taken. |

We had expected 5 to 8% of the last, since cold code is full of small calls. It did give lookups 1.00, 1.16 and 1.10 of their rate, and one client's writes 0.98 to 1.16. Full speed had 0.90 to 1.00, and the build took a tenth longer.

**Ticks between beats seem to have become more frequent.** On 64 nodes this build had 4.4, 4.6 and 5.0 a second on the idle machine, and 5.6, 3.7 and 5.4 on a busy one. The old had 3.9, 5.2 and 3.9, and 4.0 twice. On 8 and 12 nodes it had 4.0.
We did not find who asks. Our guess, untested: a tick that is slowed by a checkpoint takes a producer to its window, which opens an empty tick. After an empty tick, each node's nudge for the checkpoint may open another (`Pace::next_open`).

## 256 nodes

    python -m benchmarks.many_nodes --nodes 256 --workers 1 --parcels-per-worker 10k --seconds 4 -- --rate 2M

One run of 8e0aceb0, on eight cores with clocks slowed eightfold, with 800 producers and 2,000 subscribers. **Every answer was right,** in one generation, with a median freshness of 213 ms and a p99 of 442.
A node cost 23 ms a tick, and had 55 to 87 MB of its own memory and 200 to 750 open files.

Two chores on every node went through all the cluster's shards: the timetable above (0.5%), and the check for healing, ten times a second (0.4%). Both now look only when the topology changes. The coordinator's review was about 7% of a node, which we left. The run was not repeated.

## Full speed

Four nodes of one core, two copies and the `steady` mix, on the idle machine of 1050, in millions of updates a second.

| | Before | After | Aim |
| --- | --- | --- | --- |
| Differential dataflow, 10 million parcels a worker, in its own mix | 3.96, 4.12, 4.50 | | |
| 8 s, with 5 million parcels a worker | 10.2, 9.5, 8.8 | 10.0, 9.6, 9.1 | |
| A minute with 10 million, offered 9.9, 8.4 and 7.2 | | 7.0, 6.1, 6.7, and stale in all | Fresh at 2.5 times, **missed** |
| Sixteen nodes for each core, over four | | 0.46, 0.40, 0.38 | 0.85, **missed** |

So a minute sustains about 1.6 times differential dataflow, and short runs flatter by half. The sixteen shared one disk and all 32 cores with their load. We did not run separate clusters beside each other, so how much of that loss is the machine's is not known.

In a profile, spines' merges were 15%, sorts 13%, probes 9%, owners' merges 7%, checkpoints 12%, Flight 6%, and 9% was idle. Nothing was changed for those. [Joined lanes](500-what-is-left-in-the-cost-of-an-update.md) are still not taken: their 5% would not close a gap of a half.

## A burst, lookups and small writes

7f0a0307 took 1.3 to 1.8 s over its first two bursts of two million rows, for 0.4 CPU-seconds. Statements that forced ticks hardly helped. 8e0aceb0 already took 0.13 s, and this build takes 0.11 to 0.18.
So the wait went with the [new tick](940-when-does-a-tick-open.md) or with something beside it. We did not find which rule it had been.

`benchmarks.writes` now has lookups. On three nodes of a busy machine, 8e0aceb0 had these ratios to 7f0a0307, from two runs of 2 s:

| Lookups, 1 client | 32 | `INSERT`, 1 | 64 | `UPDATE`, 1 | 64 |
| --- | --- | --- | --- | --- | --- |
| 0.94 | 1.13 | 1.05 | 0.89 | 0.99 | 0.91 |

On the idle machine, this build had 41, 42 and 45 thousand lookups a second against 42, 45 and 45. One client had 310, 310 and 337 inserts against 321, 347 and 384, and 298, 336 and 365 updates against 335, 349 and 367.
**What [780](780-what-did-the-fixes-cost.md) lost is not won back,** and inserts may have lost a little more. One write's profile has no step above 6%: it is messages, syncs and wake-ups. A lookup is about half system calls.
