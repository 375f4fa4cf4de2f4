# What should a subscriber cost?

**The problem.** A subscriber cost 65 to 90 µs for each time that it was shown, changed or not, and ten thousand took two cores. Every poll
carried every subscriber's scan, and owners looked up every key. At full size, 1,000 snapshots took 72 s, since half of them each scanned a whole view.

**The floor** is one message to a client for each poll in which its rows change, and one a second otherwise, and a hash for each change.

## What changed

1. **A poll names a scan by its SHA-256.** An owner that lacks it says so, and is asked again with it. We thought of sessions, in which a node
   registers and withdraws keys. They would need care at each failure, move and relay, and a cache needs none. A weaker digest would let one user's scan pass for another's.
2. **Owners keep all followed values in one sieve,** and go through the changes once. They still look keys up where those are far fewer than the changes.
3. **Subscribers without changes sleep,** so that a node sends at most about 5,000 words of progress a second, up to 2,500 subscribers. Polls are up to 100 ms apart when there are many.
4. **Snapshots share a pass** on each owner, even if they are of different times. Whoever selects too much for it scans alone.
5. **Two things that the profile showed.** A view of sums put each time's two rows through a spine, to be sure that they differed. And every
   vote went through every subscriber's hold, on the tick's critical path.

## Figures

One node of two workers on four cores of a very busy machine, by `subscribers NODE PID RELATION 1000 KEYS RATE 10`, which checks every stream's sum.
Cores are the whole process's. With one stream it takes 0.35 at 10,000 updates a second. One run each, unless there are several.

| Release builds | c356bd0, which merges times | 92ae127 |
| --- | --- | --- |
| `totals`, 100 keys a stream, 10,000 updates a second | 1.20 cores, p99 497 ms | 0.79, 0.80, 0.81 cores, p99 125 to 133 ms |
| The same at 100,000 a second | 1.16 cores, p99 621 ms | 1.38 cores, p99 202 ms |
| `facts`, one value a stream, not of the key | 1.48 cores, p99 127 ms | 0.52 cores, p99 114 ms |
| Its 1,000 snapshots, of five million rows | 14.6 s, and 21.3 s of CPU | 1.0 s, and 1.0 s of CPU |

| Debug builds, the first row | Cores | p99 |
| --- | --- | --- |
| Every time, and none of the above | 1.59 | 723 ms |
| With 1 to 4, which were not measured apart | 1.23 | 152 ms |
| With 5 too | 0.99 | 161 ms |

## What is left

The first row is 0.45 of a core for 5,000 changes a second, each of which is nearly always a message of its own: about 90 µs each, with the
words of progress. We had expected the polls to be most of the cost. They were most of the delay. What remains was flat in the profile: the kernel,
the allocator, and small Arrow batches that are filtered, packed, unpacked, sorted and encoded. A node still packs the answers that it sends to itself.
