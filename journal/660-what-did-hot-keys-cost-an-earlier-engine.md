# What did hot keys, large changes and sharing cost an earlier engine?

These runs judged the design of entries 020 to 024. The engine has since changed how it paces ticks, saves views and holds rows beyond memory, so the figures
are kept here and not in [the manual](../docs/views.md).

## The runs

Sixteen nodes of one worker, two copies, 5 million parcels and 47,000 updates a second for each. Every run's answers were
right. After [setting up](../benchmarks/README.md):

    F="--nodes 16 --copies 2 --cores 0-15 --parcels-per-worker 5M"

| Run | Command |
| --- | --- |
| hot | `python -m benchmarks.hot_keys -- $F --mix hot --seconds 130` |
| table | `python -m benchmarks.hot_keys -- $F --mix hot --keyed-by-depot --seconds 70` |
| tenfold | `python -m benchmarks.hot_keys -- $F --mix tenfold --seconds 600` |
| long | `python -m benchmarks.hot_keys -- $F --mix hot --seconds 1800 --check-every-s 300` |
| events | `python -m benchmarks.hot_keys --after 30 --events correct build cancel share_index share_join share_wider -- $F --mix hot --seconds 250 --check-every-s 0` |
| rate | `deltrie bench larchmont $F --load-cores 16-31 --mix hot --search --seconds 15 --check-every-s 0`, and again with `--even-depots` |

All but *long* are of ca3ec57, on a 32-core AMD EPYC that ran nothing else. *Rate* had it alone. The others ran once, two at a
time, each with its load generator on its nodes' cores. *Long* is of b1b24fd, with all sixteen nodes on four cores of a
machine that was busy with other work.

## Fresh, even and small

| | hot | table | tenfold | events | long |
| --- | --- | --- | --- | --- | --- |
| Freshness: p99 of the worst minute, ms | 108 | 158 | 164 | 338 | **18,382** |
| Freshness: worst, ms | 195 | 228 | 299 | 431 | **20,218** |
| Busiest over mean: a worker's live size | 1.05 | 1.10 | 1.04 | 1.05 | 1.04 |
| Busiest over mean: a node's resident memory | 1.12 | 1.21 | 1.10 | 1.08 | 1.09 |
| Busiest over mean: a worker thread's CPU | 1.12 | 1.12 | 1.04 | 1.10 | 1.04 |
| Busiest over mean: a node's CPU | **1.32** | 1.29 | **1.33** | 1.25 | **1.33** |
| Worst over live size: stored | 1.70 | 1.42 | 1.70 | 1.93 | 1.74 |
| Worst over live size: resident, less 128 MiB | 1.97 | 1.78 | 2.07 | 2.09 | 2.00 |
| Worst over live size: disk, less 32 MiB | 2.19 | 2.13 | **3.70** | **3.74** | 2.65 |

The aims are 1.3 times the mean and 3 times the live size, and misses are bold. The live size is the engine's estimate just after
loading, about 40 bytes a parcel. Resident memory, disk and a node's CPU are weighed from outside, every second.

- The busiest node is always the first. Beside its worker it takes all of the benchmark's lookups, and its one subscriber to a whole view.
- The disk's peak came after the second minute, because snapshots fell due too late. d977508 changed that rule, and only *long* has the change.
  *Tenfold* was run once more at 4f31ff6, on four cores of a busy machine. It was fresh (p99 641 ms) and right, at 1.65, 1.91 and
  2.60 times the live size, and the busiest node had 1.29 times the mean CPU. Its longest step was 46 ms.
- *Long* was **not fresh**: the p99 of 17 of its 30 minutes was over 2 s. It had a quarter of a core for each node, and we did not find
  out whether that was the only cause. Its largest node stayed between 505 and 576 MiB from the third minute on.
- In *tenfold* the largest node's peak in each minute was 429, 500, 505, 564, 567, 519, 563, 584, 576 and 554 MiB. It starts with no
  garbage, and from the fourth minute rises and falls with the merges.

## The highest fresh rate

| Million updates a second | First | Second | Third | Median |
| --- | --- | --- | --- | --- |
| `hot` | 8.54 | 9.42 | 10.08 | 9.42 |
| The same with even depots | 9.77 | 10.57 | 9.23 | 9.77 |
| Ratio; the aim is 70% | 87% | 89% | 109% | 96% |

## Events under load

| | Took | Worst freshness of the three main views | Largest node |
| --- | --- | --- | --- |
| Correct the hot depot's region: 4.6 million rows of `worklist` | 0.15 s to acknowledge, 0.95 s until it can be read | 179 ms | 416 to 461 MiB |
| Correct it back | 0.17 s and 1.02 s | 295 ms | 460 to 483 MiB |
| Create an index of all 80 million parcels | 3.6 s | 423 ms | 482 to 580 MiB |
| Cancel another | 0.23 s until every worker has dropped it | 271 ms | 568 to 573 MiB |

| Ten more views that join on the same key | They add | To the join's inputs | The aim is under 10% |
| --- | --- | --- | --- |
| With an index on the key | 0.2 MiB | 1,141 MiB | 0.02% |
| With none, needing only what the first view keeps | under 0.1 MiB | 595 MiB | 0.00% |
| With none, needing other rows and columns | 1,158 MiB, which is one copy of `parcels` | 591 MiB | **196%** |

Journal entries [020](020-where-does-a-hot-keys-row-live.md) to
[024](024-what-should-a-joins-input-keep.md) have the reasons, and the limits.
