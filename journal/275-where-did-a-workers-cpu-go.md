# Where did a worker's CPU go, and what could it leave undone?

## The problem

The fresh rate had fallen to 0.60 of f0d07c3's, and checkpoints explained only about 0.75 ([192](192-what-should-a-replica-hold.md)).
We suspected held history, filters inside joins, reducers that pause, pacing by CPU clocks and the allocator's counter.

**None of those showed in a profile.** Four nodes on four cores ran `steady` at full speed with 10 million parcels a worker. These are
nanoseconds of CPU for each update, one run each, on a 32-core machine whose load average was 20 to 230.

| | Workers | Other threads | Million a second |
| --- | --- | --- | --- |
| f0d07c3 | 509; later 516 | 270; later 341 | 4.14; later 3.34 |
| de2b25c | 658; later 478 | 637; later 534 | 2.78; later 2.93 |
| With the changes below | later 338 | later 411 | later 3.40 |

In the first pair, kernels that had not changed also cost a tenth to a fifth more, and in the second the workers cost less than before.
So what they have lost is within the noise. The loss is on the other threads, and is nearly all checkpoints: merging, writing, reading and sending files.
The last row also has the ticks of a7752be, which are sized by CPU time, so not all of its gain is from this entry. **The fresh rate was not measured again**:
on so busy a machine a search says nothing.

## How we measured

One program's cost varied from 354 to 624 ns between runs, by what shared its core's other half. So old and new ran *at the same time, taking turns on
one core*, and we compared their CPU time. Their ratio then varied by about 2%.

    taskset -c N peer-deltrie --workers 1 --parcels 5000000 --updates 12000000 --mix steady --history-ticks 25

All the changes together took that from 399, 382, 397 and 413 ns an update to 360, 346, 360 and 376. This does not work for whole clusters at a
fixed rate: they tick as often as there is CPU for, and three at 600,000 a second took 1,611, 1,836 and 1,928 ns, in the table's order.

In the `hot` mix, de2b25c and the new build shared four cores and were each offered 600,000 a second, once. They took 373,000 and 586,000, at 3,372 and
2,387 ns an update. Neither was fresh, and both were right.

As upserts, on four nodes with 6 million parcels and run alternately, a change took 1.74 and 1.97 µs of CPU before, and 1.80 and 1.50 after.
That is within the noise. Nexmark was not measured.

## What was kept

| Change | Measured by | Gain |
| --- | --- | --- |
| **A view is spared the corrections that change no column it reads.** A retraction and its insertion are neighbours in a batch, so comparing neighbours finds them. | The command above | 3%. Adding up before the exchange became about a third of what it was, but finding the pairs and gathering the rest costs something. |
| **A thread gets back the small blocks that it freed last.** mimalloc goes through a whole page first, so each short-lived buffer was a cache miss. | The same, with a prototype | 5.6% |
| **Many searches advance together, without branches**, and ask for their next words a step ahead. This is what an upsert spends most on. | `spine churn --rows 10000000 --tick 50000 --probes 50000 --lag 20`, on different cores, relative to each run's sort | About a quarter of a probe. A probe for 100 routes took 39 ns an update, against 41. |
| **A sort's blocks hold several lanes in a word**, so a row is reordered by three moves and not nine, and needs no checksum. | `spine sort --tick 60000` | 8% of a sort, and 2 to 16% with text |
| The counting passes are compiled for the wider processors. | The same | 4% of a sort |
| **A subscriber's scan gets only the rows that have its value.** Before, it compared all of each chunk that had any. | Not measured alone | |
| A resent batch is recognised by a CRC-64. Our XXH3 was compiled for the oldest vector unit. | The profiles above | XXH3 had taken 12 ns an update. |

## What failed, and wrong guesses

- **A cache of live rows for sums that change at every tick.** Such a spine is nine tenths history, and probing it was 8% of a worker. With a second
  spine that keeps no history, the probes fell by a third, and merging it cost more than that: 486 against 478 ns, with 50 ticks of history. It was not landed.
- **Keeping large blocks for each thread too** gained about 1%, which is not worth 2 MiB a thread.
- **Prefetching every hit of a probe** gained nothing. A row is a cache miss in each lane, and the processor already overlaps as many as it can.
- The first batched search was 8% *slower* for few keys, since it had dropped the prefetch of a chunk that is hashed whole.
- We expected the cancelling of corrections to gain 6% or more.

## What is left

Of one worker alone, merges are about a third, sorts a quarter and probes a fifth. No kernel is over a tenth.

- Each row is sorted by its sender and merged again by its owner. A sender that only partitioned would save that merge, about 7% of a worker.
- Batches are packed anew wherever an owner's or a shard's bound cuts a chunk. With rows of 456 bytes that is 4% of all CPU.
- Every merge hashes every value, though only rows with equal keys need it. With those rows it is 15% of a merge.
- An upsert carries its producer's name through the sort, the exchange and a merge.
