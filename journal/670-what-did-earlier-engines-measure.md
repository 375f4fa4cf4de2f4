# What did earlier engines measure?

These sittings stood in [the benchmarks](../docs/results.md), which describe the job and now hold only today's figures. They are kept here whole, newest first, without their plots.
Each had a fresh virtual machine, and one build's rate has differed by almost half between such machines. So compare only within a sitting.

## Beside the last release

Four nodes with two synced copies ran on four cores of an otherwise idle machine, with 23.4 million parcels each. The builds ran in turn, three times each, and every answer was right.

| | c356bd0 | 7cc39c4 |
| --- | --- | --- |
| At 188,000 updates a second: busy cores | 0.93, 1.05, 1.15 | 0.72, 0.66, 0.88 |
| Median freshness, ms | 33, 34, 36 | 96, 101, 114 |
| p99 | 90, 67, 142 | 198, 201, 210 |
| At 2 million a second: busy cores | 1.75, 1.89, 1.75 | 1.84, 1.78, 2.11 |
| At full speed: million updates a second | 6.00, 4.77, 5.86 | **4.70, 5.47, 4.58** |
| Peak memory, MiB | 6,285, 6,027, 6,186 | 6,108, 6,280, 6,107 |

So a light load takes about 30% less CPU, and shows later. **Full speed is 20% lower by the medians,** though the ranges overlap. The machine's host was short of cores at some time in each of the newer build's runs, which
also had other work, and in none of the older's. Whether that touched these figures is not known.

    deltrie bench larchmont --nodes 4 --workers 1 --copies 2 --cores 0-3 --load-cores 8-23 --parcels-per-worker 23.4M \
        --phases steady:15@188k,steady:15@2M,steady:20@max --check-every-s 0

## What the fixes for correctness cost

f0d07c3 is the engine before the fixes, 5bab65c has most of them, and 835074c has more. Those that came later were not timed. Checkpoints of views and faster
eviction also came after f0d07c3, so this is the net change, and not the cost of any one fix. Release builds ran in turn, three times
each with no warm-up, on a fresh virtual machine with 32 AMD EPYC cores and 125 GiB that ran nothing else. Every answer checked was right.

| Four nodes of one worker, two copies | f0d07c3 | 5bab65c | |
| --- | --- | --- | --- |
| Highest fresh rate on four cores, in millions a second | 5.53, 5.87, 5.92 | 6.33, 6.47, 5.31 | The ranges overlap |
| **Longest time with no acknowledgement, in seconds** | | | |
| A node is killed | 1.32, 1.32, 1.11 | 0.19, 0.58, 0.14 | Shorter |
| It comes back | 0.10, 0.15, 0.11 | 0.14, 0.15, 0.19 | The ranges overlap |
| A node goes silent | 3.55, 3.93, 3.88 | 1.31, 1.35, 1.32 | Shorter |
| It comes back | 0.12, 0.15, 0.17 | 0.22, 0.15, 0.20 | The ranges overlap |

No loss or gain of rate is shown: 5bab65c had the two best runs and the worst. Rates are of 23.4 million parcels a worker at the start.

A later sitting, on another such machine, measured only the rate. It shows no loss or gain either, but disks hold about a third more. Checkpoints now include the views.

| Four nodes of one worker, two copies | f0d07c3 | 835074c |
| --- | --- | --- |
| Highest fresh rate on four cores, in millions a second | 4.65, 4.52, 4.97 | 4.46, 4.65, 5.20 |
| Peak memory of all nodes, GiB | 7.8, 7.2, 8.3 | 7.7, 8.3, 8.0 |
| The four disks in the last trial, GiB | 10.3, 10.5, 11.2 | 15.3, 14.2, 14.7 |

Pauses are of only 5 million parcels a worker, at 47,000 updates a second each in the `steady` mix, on nodes that were not pinned. The node
that failed was never the coordinator. At 5bab65c the last checkpoint was 3.5, 17.9 and 0.9 s old at the kills, and the oldest gave
the longest pause. It was only 1.0 to 2.3 s old at the silences, so expect longer pauses later between checkpoints, and with more data.
In every run of both commits the check under load was lost to the silent node, and answers were checked at the end.

To repeat it, build each commit with `cargo build --release -p deltrie`, and run this in a checkout of 5bab65c with each as `$PROGRAM`.
The `sed` is for f0d07c3, whose status has no `checkpoint`.

    $PROGRAM bench larchmont --search --seconds=15 --check-every-s=60 --nodes=4 --workers=1 --copies=2 \
        --cores=0-3 --load-cores=4-7 --parcels-per-worker=23400000 --dir=.
    python3 -m venv target/venv && target/venv/bin/pip install -r tests/requirements.txt
    sed 's/status\["checkpoint"\]/status.get("checkpoint", status["time"])/' benchmarks/failover.py > target/failover.py
    DELTRIE_TEST_BINARY=$PROGRAM PYTHONPATH=tests target/venv/bin/python target/failover.py \
        --faults kill,silence --rest-s 18 --seconds 85 --parcels-per-worker 5M

## Speed

**These figures are of an earlier engine**, from before [the fixes for correctness](#what-the-fixes-for-correctness-cost). Each names its commit.

### Against the baseline and the peers

These are two sittings, each on a fresh virtual machine of 32 AMD EPYC cores, with 23.4 million parcels for each of four
workers. The second's machine was slower and less steady for every program, and the baseline, c769e8e,
fell with the rest. The last engine commit, 73302dd, differs from b508773 only in when a waiting write is refused, and was not timed.

| | At 54b7ceb | At b508773 |
| --- | --- | --- |
| **Million updates a second, on four cores** | | |
| Four nodes with two synced copies, highest fresh rate | 5.07, 5.68, 5.54 | 2.72, 3.60, 3.31 |
| The baseline, likewise | 3.75, 5.01, 4.18 | 2.27, 1.11, 3.16 |
| Deltrie in process, six runs | 8.95 to 10.04 | 5.61 to 9.21 |
| differential dataflow in process, six runs | 2.91 to 3.58 | 2.04 to 3.43 |
| DBSP in process, six runs | 1.81 to 2.20 | 1.42 to 1.96 |
| The cluster over the baseline, by medians | **1.3** | **1.5**; the ranges overlap |
| The cluster over differential dataflow | **1.7** | **1.4** |
| **Peak resident bytes a parcel** | | |
| Four nodes, offered 6 million a second, which is more than they can take | 48, 49, 55 | 48, 48, 54 |
| The baseline, likewise | 68, 73, 72 | 69, 76, 80 |
| differential dataflow, six runs | 150 to 158 | 148 to 152 |

The commit and the baseline ran in turn, and every answer was right. In each turn the search (`benchmarks/speed baseline`), the
peers and the run for memory (as in the figures `cluster` and `memory`) went side by side on different cores, and shared the memory
and the disk. The sitting below found no gain in rate over the baseline, so take its size as uncertain. The notes there on
fresh rates hold here too.

### All the aims, at 684e79f

Bars are medians, and marks are runs. Sizes are 23.4 million parcels a worker unless said, and every run's answers were
right. `benchmarks/speed FIGURE` repeats a line, and `benchmarks/plot` draws what it prints.

| Figure | What | Three runs | Compared with | Ratio | Aim |
| --- | --- | --- | --- | --- | --- |
| `process-1` | Million a second in process, one worker | 2.67, 2.49, 2.87 | differential dataflow: 1.04, 1.04, 1.12 | **2.6** | 2 |
| `cluster` | The same, four workers | 10.1, 9.5, 9.8 | differential dataflow: 3.76, 3.29, 3.58 | **2.7** | 2 |
| `cluster` | Highest fresh rate of four nodes, two synced copies | 5.11, 5.26, 5.48 | the same | **1.5** | 1.25 |
| `three-copies` | With three copies | 4.53, 4.37, 4.42 | the same, on other cores | 1.2 | |
| `memory` | Peak bytes a parcel, four nodes | 53, 53, 54 | differential dataflow: 150, 153, 155 | **0.35** | 0.4 |
| `memory-1` | The same in process, one worker | 33, 33, 33 | differential dataflow: 159, 163, 162 | **0.20** | 0.5 |
| `scaling` | Million a second a core, 16 nodes, 5 million parcels each | 0.77, 0.87, 0.88 | 4 nodes: 1.80, 2.01, 1.84 | 0.47, **missed** | 0.75 |
| `scaling` | The same, 4 nodes of four workers | 1.19, 1.15, 1.18 | the same | 0.64, **missed** | 0.75 |
| `size-and-text` | Million a second, four nodes | 5.14, 5.91, 5.77 | 2 million parcels each: 8.02, 9.23, 9.05 | 0.64, **missed** | 0.7 |
| `size-and-text` | With text, decimals and NULLs | 2.95, 2.92, 3.08 | integers: 5.14, 5.91, 5.77 | **0.51**; one run 0.49 | 0.5 |
| `stream` | Million a second from one producer into eight workers | 5.69, 5.73, 5.52 | | | 2 |
| `latency` | p99 freshness in ms, at 47,000 a second a worker | 77, 102, 88 | | | 250 |
| `latency` | p99 of a lookup by key, in ms | 11.1, 15.3, 11.9 | | **missed** | 10 |
| `baseline` | Highest fresh rate, two copies | 5.11, 5.26, 5.48 | c769e8e: 4.63, 5.11, 5.48 | 1.03, within the noise | |

DBSP was the slower peer: 0.76 to 0.82 million a second on one core, and 1.72 to 1.77 on four.

**The machine** was a virtual one with 32 AMD EPYC cores and one disk for all nodes, at commit 684e79f. Only `scaling` had it to
itself, with `--seconds 12 --updates 12000000`. The other figures ran up to five at a time on different cores, and shared its memory and disk.

- **Fresh rates** come from searches with trials of 15 s, in which the table grows by about three quarters. At full speed the same
  clusters acknowledged 6.3 to 6.7 million a second, and the baseline 4.6 to 5.6. The run for `memory` offers 6 million,
  and was not fresh. A long read near these rates breaks freshness too.
- `scaling`, `size-and-text` and `stream` are what is acknowledged at full speed in the `steady` mix, not fresh rates, and
  their answers are checked only at the end.
- With 16 nodes the load generator fills the other 16 cores. Workers in process, with no sockets or disk, also keep only 0.63 to
  0.67 of their rate from 4 to 16 cores here.

[Journal 123](../journal/123-which-aims-for-speed-were-missed.md) has what we know about each miss, with profiles from
`benchmarks/profile`. Four separate clusters of four nodes, side by side, also kept only 0.64 of their rate in one run on such a machine, at f985566.

## Scans, at c40f6e1

Over 20 million parcels on four cores of a quiet machine, a filter on two columns ran at 0.56, 0.59 and 0.51 of DuckDB 2.0's rate. A `GROUP BY` of two columns ran at 0.48, 0.56 and 0.56. The aim was 0.75.
