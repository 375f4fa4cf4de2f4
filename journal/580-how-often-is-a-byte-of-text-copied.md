# How often is a byte of text copied?

## The problem

Wide rows were to run at twice c356bd0's rate, and the nine Nexmark queries at twice by geometric mean. [Entry 501](501-what-does-a-wide-row-cost.md) had left the
first at 1.1 to 1.25. **Both aims are still missed.**

## How we measured

Four nodes with two copies on four cores, and the load on four more. The machine had a load of 40 to 250, and one disk of about 1.1 GB/s. One build's time moved by a third
between runs, so a change of a few percent could only be seen as a share of a profile. Every answer was checked.

## Where a wide row's time went

Shares of the nodes' CPU, for corrections of a million rows of 30 columns. Each includes its page faults, which were 17 to 24% in all.

| Stage | Copies of a long text | Share |
| --- | --- | --- |
| Flight: the socket, the message, and passes for UTF-8, NULs and the hash | 2 | 19% |
| The sort: window, block, window, builder, chunk | 5 | 21% |
| Cutting chunks for their owners, and again for their shards | 2 each, for some | 6% |
| Links between nodes | 2 each, twice | 10% |
| The owner's merge: window, builder, chunk | 3 | 10% |
| The log | 1 on each copy | 3% |
| Later merges, and checkpoints | | 6% |
| Views | | 11% |

No stage is over about a fifth. So a payload that is stored once would have left Flight, the links, the log and the views as they are, and could not have doubled the rate. We did not build it, nor a
compressed form. The stored format is the same.

## What was kept

| Change | Seen alone |
| --- | --- |
| **Wide rows are encoded straight from their window,** a lane at a time, and the builder's copy is gone (`chunk::encode`). Their chunks are smaller for it. | Gathering, dropping repeats and finding the moved lanes fell from 5.8% of a profile to 3.2%. |
| **A value is hashed only if its order depends on it** (`value_hashes`). | Hashing fell from 5.3% to 4.2%. Both halves of a correction still need it. A load or an upsert needs almost none. |
| Tails are copied a lane at a time, in blocks of 32, 64 or 128 bytes. | Not seen: 5.0% is left, and it waits for memory. |
| Wide chunks end at round key hashes, so four or eight owners need no cut. | Cutting for owners had been 3.4%, and is under 1.5%. Other numbers of owners gain nothing. |
| NULs are sought with vectors. | It had been 1.5% of q3. |
| A timestamp plus an interval with no months needs no calendar. | That had been about 11% of q5. |
| `to_char` repeats its last text within one day, minute or second. | That had been about 8% of q16. |

Two builds at once on the same cores, under `deltrie bench larchmont --format wide --parcels-per-worker 250k --phases standard:4@max`, gave **1.32** times the updates for each busy core, and
**1.54** with `--upserts` and [entry 581](581-what-must-an-upsert-touch.md). That is one run of each. An earlier pair in turn, with the new build under a profiler, gave 0.74 of the rate.

## What failed

- **Sorting with no blocks** (54fc62a3). Only keys were read first, and each window then picked its rows from the Arrow arrays, which saves two copies. We took the 10 MB of input to stay in the last-level
  cache. It does not while other cores are busy: picking was 14% of a profile, and the blocks that it replaced were 9%. Only the second-level cache is a worker's own.
- **A shorter queue of producers' batches,** 24 MiB a worker in place of 96, to take fewer page faults. Those are 17 to 35% of a Nexmark query's CPU. Peak memory fell from 800 MB to 640, but q3 took 0.81 to 1.19 s against 0.68 to 1.13.
- **HTTP/2 frames of 128 KiB** changed neither.

## The result, beside c356bd0

Medians of three runs in turn, as times that release's rate. Most of the gain in q9, q16, q18 and q19 is older than this entry.

| | Load | Changes |
| --- | --- | --- |
| Wide, signed | 1.73 | 1.24 |
| Wide, upserts | 1.62 | 1.67 |

| Nexmark, 2 million events | q3 | q4 | q5 | q7 | q9 | q16 | q18 | q19 | q20 | Geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | 1.04 | 1.15 | 1.80 | 1.19 | 2.76 | 2.63 | 3.53 | 2.45 | 1.19 | **1.79** |

The everyday workloads did not change beside the build before: `shop` ran at 0.96 of it and `clicks` at 1.00. Their profile is flat, and mostly probes and fronts.

## What is left

In q3 the cores are 25 to 40% idle. It logs 590 MB and writes up to as much again in snapshots, in under a second, so the one disk is the likely limit. We did not prove that. If it is,
only fewer bytes will help: text that is compressed, or checkpoints that give way to a burst.
