# What is left in the cost of an update?

## The problem

The aim was 0.6 of c356bd0's CPU for an update, on four nodes with two copies. [Entry 450](450-what-did-the-safer-engine-cost.md) had found us
8.6% slower than that release, with no cause named. **The aim was missed, by far.** This entry says what gained, what did not, and where the rest is.

## How we measured

    deltrie bench larchmont --nodes 4 --copies 2 --cores 24-27 --load-cores 28-31 --parcels-per-worker 4M --phases standard:16@max --check-every-s 0

The machine had 32 cores with AVX-512, no performance counters, and a load of 30 to 200. One build's cost moved by a fifth between runs. So the builds that
are compared ran *at once, on the same four cores*, and `perf record --call-graph dwarf` shared each one's CPU among its stages. Two such runs of
one pair still differed by 4%. Kernels were timed the same way, on one core, with `cargo bench -p trace --bench spine`.
Neither c356bd0 nor differential dataflow was run again, and nothing was timed on AVX2.

## The roofline

Nanoseconds of CPU for an update, in one run of three clusters. The limit is the one calculated for c356bd0, from measured copies, sockets, sorts and merges. Its stages
are cut a little differently. The last two columns are one program with a switch. It also has the other changes of those days, such as fewer ticks and cheaper polls.

| | 72e08a1 | Increments unmerged | And prefetching, larger windows | Limit |
| --- | --- | --- | --- | --- |
| Flight | 30 | 27 | 26 | 18 |
| Hash, sort, pack | 70 | 73 | 70 | 27 |
| Cutting, and all links between nodes | 55 | 49 | 50 | 15 |
| Owner's merge | 42 | 49 | 41 | 14 |
| Spines' merges | 29 | 7 | 9 | 12 |
| Probes | 27 | 39 | 33 | 5 |
| To Arrow, filters | 42 | 45 | 41 | 5 |
| Sums | 20 | 18 | 18 | 4 |
| Writing the log and snapshots | 29 | 28 | 29 | 15 |
| Checkpoints' merges | 45 | 23 | 29 | 9 |
| Subscribers | 17 | 17 | 18 | 2 |
| Page faults | 13 | 22 | 22 | 1 |
| The rest | 78 | 62 | 60 | 5 |
| **All** | **498** | **457** | **445** | **132** |

Spines merge in bursts, so their row says little over ten seconds: another run had 38. Later runs are under [The result](#the-result).

**The 8.6% was not found.** Tails and the bookkeeping for spilling were each under 0.5% of the profile of 72e08a1. Page faults were 3 to 10%, at about a
nanosecond for each byte that the heap grew. So a difference in peak memory alone could explain it, but that is a guess.

## What was kept

| Change | Gained alone |
| --- | --- |
| **The largest runs of an increment's history are saved as they are.** Nothing in it can cancel, and a lone run's chunks are passed on whole. | Checkpoints' merges fell from 8.4% of a profile to 1.4%, with no base due. Where bases dominate, in a small `steady` table, nothing: 438 and 442 ns. Two pairs with 6 million parcels a worker gave 468 to 457, and 465 to 473. |
| **Prefetching in bursts.** A window, a read or a probe asks for exactly what it will unpack, offsets and text included. Unpacking used to ask a fixed way ahead, which probes never used. | With the next change, 457 to 445 ns. Of that, probes fell by 6 and the owner's merge by 8. |
| **A window takes 384 rows from each run**, up to 64 K words. Planning it costs the same however few it takes. | About a tenth of a merge of 16 runs: 23.0 to 20.7 ns. With the prefetching alone it was 18.7 to 19.6. |
| Set bits are listed eight at a time, from a table, by one function in place of three loops. | Under 2% of a merge |
| A scan sifts unmerged runs by conditions on numbers that may fail, such as `id % 16 = 3`, and merges after all if one does. | Not timed |

An increment has at most eight more runs for each spine, and only runs of three chunks a shard stay apart. A new owner has to search those.

## What failed

Nanoseconds a row for the table and for its index, beside the old kernels on one core.

| Tried | Sort | Merge of 16 runs |
| --- | --- | --- |
| Unpacking with no branch (c566e8a) | 22.9, 17.6 to 23.0, 17.9 | 17.1, 12.7 to 16.9, 12.8 |
| Joining a window's narrow lanes before they are reordered (b523aa4) | to 22.6, 17.2 | to 17.1, 13.1 |
| One counting pass and exchanges, in place of three passes (2a8717c) | 23.9, 19.8 to 22.9, 21.0 | |
| **Lanes joined from end to end,** with the last row and larger windows (22d6112) | 26.4, 26.4 to **19.8, 23.7** | 19.8, 17.6 to **15.3, 13.2** |

- From the cache, the unpacking with no branch took a third *longer*. From memory both take four times as long, so the branch never mattered.
- We took a pass with vectors to be free. Over lanes in the second-level cache it costs 0.06 ns a word, and a gather only 0.15. Joining, finding the bounds and splitting cost what the fewer gathers saved.
- The one counting pass took as long as the three. Both halves of a correction hit one counter in a row, which is the likely cause.
- Joining from end to end does gain, since it fuses the passes. Without the larger windows it is about 15% of the kernels, so 5% of an update. But it is a second
  way to sort, consolidate and pack, in 800 lines with `unsafe`, and it gave text and wide rows nothing. We left it out. It is the largest gain that is known and not taken.
- Merging by keys alone, and hashing values only where runs share a key, was dropped on paper. A tenth of the keys or more are in two of a tick's runs.

## What is left

No stage is over a sixth. Checksums are 3% in all, and part of that is the first touch of bytes that are copied next. The table of groups is 2%. Flight is two copies and a
hash. None of those was changed, nor were the allocator or the merging of small spines. To reach 0.6 whole passes must go. The likeliest is the sender's sort: if it only
partitioned, the owner would sort once, which we put at 6%.

## The result

Pairs of 72e08a1 and the build with all of this, and with the other changes of those days. Every answer was right.

| Nanoseconds an update | 72e08a1 | New | Ratio |
| --- | --- | --- | --- |
| The table above | 498 | 445 | 0.89 |
| Later, at a load of 290 | 479 | 355 | 0.74 |
| Again | 448 | 433 | 0.97 |

Peak memory was 4 to 7% higher, and the disks held 8 to 18% less. If 72e08a1 costs 1.09 of c356bd0, the median is about 0.97 of that release. The fresh rate, and a takeover at full speed, were not measured.
