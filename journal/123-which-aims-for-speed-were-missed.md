# Which aims for speed were missed?

[Entry 670](670-what-did-earlier-engines-measure.md#speed) has every run, at 684e79f. They were taken last, on another kind of processor
than the one we had profiled on, and only scaling and size have been profiled there. Other explanations are guesses unless they have a figure.

## The highest fresh rate barely rose

It is 5.11, 5.26 and 5.48 million a second, against the baseline's 4.63, 5.11 and 5.48. At full speed, in the same runs,
it is 6.3, 6.4 and 6.7 against 4.6, 5.6 and 5.5. After journal 121 we had expected half as much again on both.

So we went back to the first machine when it was less busy, and alternated the two at full speed with 10 million parcels a
worker. The baseline did 6.7, 6.4, 7.3 million a second, and 2ea3842 did 7.2, 8.4, 7.8. Peak bytes a parcel were 101, 104, 94
against 67, 71, 71. Most of the gain that we first saw was therefore noise, or holds only where cores are disturbed.

Two things hold the search down.

- The table grows with every trial, and a faster cluster's grows faster. The first trial, at nine tenths of the burst,
  failed in all three searches.
- The check under load comes a minute in, at about the fourth phase. That phase failed in all six searches with two
  copies. Ours acknowledged 4.2 to 4.6 million a second in it, with a p99 over 4 s, just after a rate 5% lower had a p99 of
  0.4 s. So the rates that we report as fresh were probably shown *without* such a read, and with one the limit is
  lower. A long read takes an equal share of a core from its worker; making it give way is the first thing to try.

## The profiles

Taken afterwards at f985566, on a virtual machine of the same kind (32 AMD EPYC cores, one disk) that ran nothing else, though its
host had other guests. **Each column is one run** of 12 s, and equal runs on that machine ranged from 7.1 to 8.6 million
a second (journal 142), so read small differences as none. Every answer was right. The run of 4 nodes alone with 5 million parcels is

    benchmarks/profile target/release/deltrie 0-3 --nodes 4 --copies 2 --load-cores 4-7 --parcels-per-worker 5M

Sixteen nodes had cores 0-15 and their load 16-31, as did the four separate clusters, of which one was profiled. Times are
nanoseconds of CPU for each update, in seconds 2 to 11. A dash is a function that was not among the top 30, so at most 3 to 7 ns.

| Nodes | 4 | 4 | 4 | 4, beside three more clusters | 16 | 16, folders in `/dev/shm` |
| --- | --- | --- | --- | --- | --- | --- |
| Million parcels a worker | 2 | 23.4 | 5 | 5 | 5 | 5 |
| Million updates a second | 9.10 | 6.37 | 7.74 | 4.92 | 13.79 | 9.40 |
| Cores idle | 5% | 8% | 7% | 12% | 17% | 23% |
| **All CPU** | 414 | 555 | 501 | 703 | 957 | 1,323 |
| On `worker` threads | 300 | 381 | 348 | 500 | 575 | 636 |
| On `io` threads | 112 | 171 | 151 | 198 | 380 | 684 |
| In `trace` | 226 | 275 | 260 | 355 | 394 | 429 |
| In the kernel | 53 | 78 | 70 | 94 | 206 | 465 |
| In mimalloc | 18 | 21 | 20 | 37 | 54 | 68 |
| `packing::unpack` | 31 | 34 | 34 | 50 | 58 | 62 |
| `Rows::gather` | 29 | 31 | 32 | 46 | 47 | 54 |
| `hash_stretches` | 21 | 21 | 22 | 31 | 32 | 33 |
| `merge_tree` | 18 | 19 | 22 | 24 | 29 | 30 |
| `Search::fetch` and `look_further` | - | 17 | - | 12 | - | 7 for `fetch` |
| `Grouping::look_up` and `Partials::add` | 10 | 19 | 15 | 25 | 26 | 29 |
| `memmove` | 30 | 53 | 42 | 49 | 66 | 78 |
| Checksums | 15 | 29 | 19 | 26 | 30 | 37 |
| `hash_one` | - | - | 3 | - | 19 | 19 |
| `HashMap::insert` | 3 | - | - | - | 14 | 14 |
| Kernel: `clear_page_erms` | - | - | - | - | 71 | 89 |
| Kernel: `_copy_to_iter` | 11 | 12 | 13 | 16 | 28 | 27 |
| Kernel: `copy_folio_from_iter_atomic` | - | - | - | - | - | 170 |

## From 4 to 16 cores: 0.47 or 0.64, not 0.75

This time it was 0.45, which is two losses multiplied.

**The machine keeps 0.64.** Four clusters that never speak to each other did 4.92, 5.33, 4.42 and 5.01 million a second (the last three
in runs of 14 s), against 7.74 for one alone. Even hashing, which has the same work to do, takes 1.4 times as long. Workers in process keep
0.63 to 0.67, and four nodes of four workers 0.64, so those are at about what the machine gives, and it can't show 0.75.
We can't tell whether its cores share real ones, caches or the path to memory.

**Sixteen nodes keep 0.70 of that, and this loss is ours.** They spend 254 ns more than the separate clusters, 182 of it on the `io`
threads, and idle 17% against 12%. The largest new item is the kernel clearing pages, and then hash maps, `memmove`, the allocator and
copies out of the kernel. We had guessed at merging 16 pieces in each tick, but all of `trace` adds only 39 ns.

We had also blamed the shared disk. Folders in memory were slower still, with the time going to the kernel's copying into
them, so that run says nothing about the disk.

To try next: take call graphs (`perf record -g`) of `clear_page_erms` and `hash_one`, since these profiles don't name callers. If the pages are
for messages, reuse their buffers. Then measure with a machine for each node.

## From 2 to 23.4 million parcels: 0.64, not 0.7

This pair, without neighbours, gave 0.70. One pair does not overturn three, but the miss may be within the noise.

The large table costs 141 ns more, and no one thing is most of it. Copying and checksums add 37, the kernel 25, probes 11 or more, and grouping 9.
We had guessed at larger merges, but unpacking, gathering and merging add only 6 between them. The `io` threads grow by half, and the workers by a quarter.

To try next: count the bytes that are copied and checksummed for each update at both sizes, to see whether
those are checkpoints, or batches that cancel less before they are logged.

## Lookups: 11 to 15 ms, not 10

On the machine that we profiled on, at 3 to 10 million parcels a worker, the median was under 3.5 ms and the p99 from 7 to 13. A lookup is
planned afresh, asks the leader for the time, asks a worker which keys are hot, and then asks the owner, each between other work
on a single core. Changing the scheduler's priorities did not help (journal 121).
