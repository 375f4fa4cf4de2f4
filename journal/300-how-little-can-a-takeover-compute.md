# How little can a takeover compute?

## The problem

At full size, c356bd0 left views 14.8 s stale after one lost machine, though acknowledgements stopped for under 2 s. A new owner had
the views only as of the last checkpoint, so every worker replayed up to 35 s of history to find the lost shards' rows.
With 0.7 s unsaved, one machine was fresh through a failure. With 9 to 12 s, views were 6 to 24 s stale.

## The options

| | Cost for an update | |
| --- | --- | --- |
| Replicas keep the views' tails in memory | Estimated: 16 bytes to each, and 30 ns | Chosen |
| Senders keep their slices | Nothing sent | Not built. The dead machine's die with it, and local stages are never exchanged. |
| A warm standby | 22% of the rate, and twice the memory | Not needed |
| A checkpoint every 5 s | 292 bytes sent | Not built |

Only the replica remembers where its tail ends, and the owner asks it each time. So a lost message, a new replica and a new owner need
no procedure of their own.

## What tails gain by themselves

Five nodes of one worker, with 16 million parcels and 100,000 updates a second each, and three copies. One is killed. The two clusters ran
side by side on a busy machine, once.

| | Views behind at the takeover | Catching up | Worst freshness | Sent for an update | CPU for an update |
| --- | --- | --- | --- | --- | --- |
| No tails | 25.8 s | 2.8 s | 4.6 s | 114 bytes | 3,171 ns |
| Tails | 0.1 s, with the checkpoint 8 s old | 0.3 s | 1.2 s | 151 bytes | 3,296 ns |

Making them took the owner about 50 ns for an update. The last column is within that machine's noise.

## What they cost at full speed

`deltrie bench larchmont --rate=max --nodes=4 --workers=1 --copies=3 --parcels-per-worker=12000000` on four cores of a quiet machine,
in four pairs that ran side by side. The two rows are from different machines. Rates are in millions of updates a second.

| | With tails | Without | |
| --- | --- | --- | --- |
| Making them may take 2% of a core (a1908f9) | 3.09, 3.10, 2.50, 3.37 | 3.38, 3.36, 3.13, 3.53 | 8% lost at the median |
| They also pause while a worker's views change by over 6 MB a second (416a8ec) | 5.11, 6.16, 5.47, 5.95 | 5.03, 5.78, 5.57, 6.00 | No loss that shows |

So a cluster at full speed has no tails, and a takeover there replays from the checkpoint.

## A bad day

Twenty nodes of four workers, each on one core of a quiet machine, take 85,000 updates a second each. In 165 s one stutters, one is stopped,
ten are restarted, and two lose their disks, the last being the coordinator. This includes [the new repair](310-how-does-repair-outrun-trouble.md).
Each row is one run, and every answer was right. The runs of 416a8ec had some more logging.

| | Parcels a node | Worst freshness | Worst minute's p99 | Short of copies | Views computed from tables | Peak disk over calm |
| --- | --- | --- | --- | --- | --- | --- |
| c356bd0 | 3 million | 3.8 s | | two minutes | | |
| c356bd0, two runs | 5 million | 83 and 103 s | | two minutes | | |
| a1908f9 | 3 million | 3.5 s | 2.4 s | 8 s | 1 | 3.3 |
| a1908f9 | 5 million | 29.4 s | 23.7 s | 100 s | 4 | 5.0 |
| 416a8ec | 3 million | 2.8 s | 2.1 s | 4 s | 0 | 3.2 |
| 416a8ec | 5 million | 2.2 s | 1.4 s | 8 s | 0 | 2.7 |

In the last two, views were at most 0.6 s behind at a takeover, and caught up within about half a second. A producer that had lost its node then
needed up to 0.9 s to claim its name on another, before it could send again. We would look there next.

**The bad run of a1908f9 is not explained.** Its checkpoints came up to 37 s apart, and acknowledgements stopped twice for over 10 s, while the
machine's cores were mostly idle. We suspect its disk, but kept no logs. The later commit also has other changes to repair and to memory, and ran on other machines.

## Wrong guesses

- A limit on the time that making tails takes does not limit their cost. They are also sent and received, and every tick waits for whichever node is at it.
- Resting after each round, in proportion to its cost, would stop all of a node's tails for seconds whenever a new replica needed a long one.
  The share is now saved up.
- A limit in bytes for each shard can keep a new replica without a tail until the next checkpoint. A worker's shards now share one.
- A tail first took on its owner's `since`. If the owner alone had let its history go, one shard without a tail then sent the view back to its
  tables. We found this by reading, after the runs above, and don't know whether it caused their recomputations.

## Tests

The workers' simulation loses, repeats and delays tails. The whole-node simulation catches a planted bug, `OverlappingTail`.
`tests/failures/test_takeover.py` counts the updates that a takeover goes through.
