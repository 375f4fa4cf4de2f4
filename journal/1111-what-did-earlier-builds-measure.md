# What did earlier builds measure?

The manual had three pages of results, and more on four others. Most of their figures were of builds before the beat, beside yet earlier ones. It now has [one page](../docs/results.md), with the latest figure for each aim.
These are the former pages, whole. "This build" and "now" mean 7f0a0307 or one shortly before it, except under "Full size, with no trouble made" and "On one noisy machine".

## On one machine

### Speed

Four nodes of one worker kept two synced copies on four cores, and began with 23.4 million parcels each. This build and the last release, c356bd0, ran in turn, three times each.
Every answer was right. Ratios and bars are of medians, and marks are runs.

![Updates a second on four cores](plots/four-cores.svg)
![Peak memory](plots/peak-memory.svg)

| | c356bd0 | Now | Ratio | Aim |
| --- | --- | --- | --- | --- |
| **Highest fresh rate,** million updates a second | 2.25, 5.12, 4.62 | 4.35, 5.20, 5.25 | 1.13; the ranges overlap | |
| With three copies, and the machine to itself | | 4.74, 6.24, 5.31 | | |
| **At full speed** in the `steady` mix, million a second | 4.60, 4.25, 5.36 | 6.21, 4.17, 6.41 | 1.35; the ranges overlap | |
| CPU µs for an update | 0.82, 0.62, 0.71 | 0.61, 0.62, 0.58 | 0.86 | 0.6, **missed** |
| Peak resident bytes a parcel | 66, 67, 68 | 72, 75, 70 | 1.07 | |
| **At 188,000 a second:** CPU µs for an update | 6.4, 6.4, 5.9 | 4.9, 5.1, 5.6 | 0.80 | 0.33, **missed** |
| Median freshness, ms | 36, 42, 50 | 125, 144, 120 | 3.0 | |
| p99 freshness, ms | 73, 369, 444 | 244, 472, 399 | 1.1 | 250, **missed** in two |
| p99 of a lookup, ms | 15.7, 13.2, 12.9 | 20.2, 7.9, 9.8 | 0.74 | 10, **missed** in one |
| **Offered 6 million a second:** million taken | 5.1, 4.7, 5.3 | 6.0, 4.4, 6.0 | | |
| Peak resident bytes a parcel | 53, 53, 53 | 63, 61, 54 | 1.14 | |
| **Idle and empty,** percent of a core: a follower | 3.4, 3.0, 2.9 | 1.4, 1.5, 1.5 | 0.51 | 1%, **missed** |
| The coordinator | 5.3, 4.6, 4.5 | 2.3, 2.5, 2.4 | 0.53 | 1%, **missed** |

The peers ran on four cores too, but in one process, with no network, sync or copies.

| | The peer | Deltrie's cluster over it | Aim |
| --- | --- | --- | --- |
| differential dataflow, million a second | 2.73, 3.35, 3.29 | **1.6**, by the fresh rate | 2.5, **missed** |
| The same, against three copies | | 1.6 | 2, **missed** |
| DBSP | 1.69, 1.65, 1.89 | 3.1 | |
| differential dataflow's peak bytes a parcel, after the 120 million updates that are offered above | 147 to 157, in six runs | **0.39** | 0.33, **missed** |

![Updates a second for each core](plots/more-cores.svg)

| At full speed for 10 s, with 5 million parcels a worker | Million a second for each core | Over the separate clusters | Aim |
| --- | --- | --- | --- |
| Four nodes, alone | 2.33, 2.36, 2.23 | | |
| Four such clusters, side by side | 1.40, 1.38, 1.52 | | |
| Sixteen nodes | 1.32, 0.96, 1.21 | **0.86** | 0.85, **missed** in two of the three turns |
| Four nodes of four workers | 1.20, 1.14, 1.10 | 0.81 | 0.85, **missed** |

**The machine** was a fresh virtual one, with 32 AMD EPYC cores. In each turn, up to three clusters and two peers ran side by side on separate cores, and shared its memory and its one disk.
Three copies, and each row of the last table, had it to themselves. So they don't compare with the rest.

**Expect less over a long run.** A trial lasts 15 s, and a search about doubles the table. In the trials that failed, this build took only 3.7 to 5.1 million a second with two copies.

    benchmarks/speed cluster three-copies cost memory idle scaling

Add `--program` to measure another build. **Not measured on this build:** the project's first baseline, and Deltrie in process. [Journal 670](670-what-did-earlier-engines-measure.md) has them for earlier engines.

#### Through failures

Twenty nodes of one core kept three copies of 100 million parcels, under 1.7 million updates a second, alone on that machine. In 165 s, one node stuttered, one stopped for 4 s, and ten were restarted 9 s apart.
Then two lost their disks, the second of them the coordinator. Every answer was right, and no view was computed again from its tables.

| [One run](671-how-does-the-engine-compare-with-the-last-release.md) | Seconds | Aim |
| --- | --- | --- |
| p99 freshness in the worst minute | 1.6 | 2 |
| Worst freshness | 2.3 | 3 |
| Longest time with no acknowledgement | 1.7 | |
| Longest time short of copies | 4 | 20 |

[Another schedule](760-did-earlier-claims-and-outboxes-keep-the-promises.md#another-bad-day) has troubles that overlap, on six nodes with 24 million parcels and 510,000 updates a second.
In one run its worst freshness was 1.8 s, the worst minute's p99 1.1 s, and copies were short for at most 16 s.

On a machine whose disk or cores had other work, the worst freshness was [5 to 72 s](bugs/bug-new-a-wave-of-restarts-outruns-a-saturated-disk.md). Runs [at full size](../docs/results.md) were less fresh.

### Serving

Deltrie's rate over that of PostgreSQL 15, in three runs on a quiet machine. Above 1 is faster. The build was slightly older: lookups on several nodes have since gained a little, within the noise.

| | One node | Aim | Three nodes | Aim |
| --- | --- | --- | --- | --- |
| Lookups, 1 client | 1.00, 1.02, 1.07 | 0.8 | 0.31, 0.34, 0.35 | |
| 64 clients | 2.02, 1.78, 2.04 | 2 | 0.61, 0.56, 0.49 | 1, **missed** |
| 256 clients | 3.38, 2.59, 3.36 | 2 | 1.06, 0.77, 0.89 | 1, **missed** |
| 64 clients, beside writes | 1.14, 1.26, 1.10 | 1.5, **missed** | 0.29, 0.35, 0.38 | |
| 256 clients, beside writes | 1.89, 1.77, 2.00 | 1.5 | 0.53, 0.69, 0.60 | |
| One-row `INSERT`, 1 client | 0.22, 0.24, 0.26 | | 0.12, 0.12, 0.14 | |
| 64 clients | 0.54, 0.56, 0.50 | 0.75, **missed** | 0.37, 0.33, 0.31 | 0.375, **missed** |
| 256 clients | 1.58, 1.24, 1.40 | 2, **missed** | 1.01, 0.95, 0.65 | 1, **missed** |
| `UPDATE` by key, 1 client | 0.24, 0.22, 0.23 | | 0.14, 0.13, 0.14 | |
| 64 clients | 0.56, 0.58, 0.56 | 0.75, **missed** | 0.37, 0.41, 0.33 | 0.375, **missed** |
| 256 clients | 1.70, 1.80, 1.82 | 2, **missed** | 0.89, 1.16, 1.06 | 1 |

With 64 clients, one node answers about 125,000 lookups a second, with a p99 of 1.1 ms. With 256 it takes about 25,000 one-row writes.
In three runs on a busy machine, 256 clients that all updated one key lost no increment.

Each engine ran in turn on the same four cores of an AMD EPYC, with `pgbench -M prepared` on four others, for 2 s. Three nodes shared those four cores and kept two synced copies; PostgreSQL kept one.
Lookups read a view of 200,000 sums, which PostgreSQL kept in a table by a trigger. Beside writes, 20,000 rows a second were offered to that view, and with 256 readers PostgreSQL took under half of them. Updates went to a table of a million
rows. Every answer or total was checked. Up to four such tests shared the machine's 32 cores and its disk.

**On a very busy machine, several of these were worse.** With 64 clients, one node's lookups ran at 0.84 to 0.96 of PostgreSQL, and at 0.50 to 0.72 beside writes. Three nodes ran at 0.26 to 0.46. With 256 clients, one node's writes ran at 1.0 to 1.2.
The older build's lookups on one node were no faster there. [Journal 591](591-how-far-is-serving-from-its-aims.md) has every run, and the method of the next table, which is from that busy machine.

| | Three runs | Aim |
| --- | --- | --- |
| A filter over 20 million parcels, over DuckDB's rate | 0.69, 1.40, 1.30 | 0.75, **missed** in one |
| A `GROUP BY`, likewise | 1.06, 1.17, 1.04 | 0.75 |
| p99 freshness at 80% of full speed, beside an endless `GROUP BY`, ms | 802, 859, 788 | 2,000 |
| p99 of 10,000 lookups a second a worker, beside the job on one node, ms | 31, 10, 109 | 5, **missed** |
| The job's p99 freshness meanwhile, ms | 224, 232, 217 | 2,000 |
| Cores for 100,000 subscribed keys on 1,000 streams, at 10,000 updates a second | 0.53, 0.51, 0.51 | 1 |
| Their p99 delay, ms | 83, 98, 98 | 250 |

Those lookups are timed from when they were due. Four nodes of one core each [can't keep up with them](700-what-do-lookups-wait-behind.md) on that machine.

A query with two million groups, or a join on an inequality, runs at only [0.1 to 0.2 of DuckDB's rate](590-what-can-owners-do-for-a-join.md).

### Other workloads

**These and all the figures below are from a busy machine,** where one build's time moved by a third between runs. Every answer was checked. Each link leads to the runs and their method.

| | Measured | Aim |
| --- | --- | --- |
| [Wide rows](580-how-often-is-a-byte-of-text-copied.md), over c356bd0's rate: loading, and changes. Medians of three. | 1.73 and 1.24 | 2, **missed** |
| The same as upserts | 1.62 and 1.67 | 2, **missed** |
| Nine Nexmark queries, over c356bd0's rate | 1.04 to 3.53; geometric mean 1.79 | 2, **missed** |
| [Narrow upserts](581-what-must-an-upsert-touch.md), over the signed rate, in six short pairs | 0.82 to 1.62 | 0.8 |
| [CPU of upserts with a `UUID` key](712-what-does-a-uuid-key-cost.md) over a random `BIGINT` key, with 3, 7 and 15 other columns. Medians of six. | 1.37, 1.23 and 1.21 | 1.2, **missed** |
| The same over a `BIGINT` that counts up | 1.59, 1.46 and 1.34 | 1.2, **missed** |

| [One client loads seven columns](582-which-way-in-is-slowest.md), one run each | Thousand rows a second |
| --- | --- |
| `INSERT` of many rows: literals, parameters | 117, 63 |
| `COPY`: CSV, text, binary | 553, 425, 379 |
| `deltrie load`: CSV, JSON, Parquet | 853, 784, 1,340 |

#### Sources and sinks

Three runs each, on eight cores that PostgreSQL 18 or the test broker shared, while the machine's load was 12 to 30. For the snapshot, the lag and the sink it was over 200.

| | Measured | Aim |
| --- | --- | --- |
| [A PostgreSQL source's](721-what-limits-a-sources-speed.md) snapshot of a million rows, over the time of `COPY` | 0.80, 0.85, 0.96 | 1.5 |
| p99 from a commit to a subscriber, beside pgbench at 4,400 to 6,100 transactions a second | 61, 89, 93 ms | 1 s |
| A backlog of 100,000 transactions: speed over PostgreSQL's subscriber | 0.60, 1.69, 1.85 | 2, **missed**, or the next |
| The same, over `pg_recvlogical` | 1.21, 2.34, 2.65 | 1 |
| The same, over a client that only takes the bytes, at the least cost to the sender | 0.50, 0.65, 0.68 | |
| One update of 500,000 rows: speed over `pg_recvlogical` | 1.00, 1.08, 1.27 | 1 |
| Larchmont's job from Kafka as JSON, in thousands of messages for each second of CPU: insertions; upserts | 267, 291, 303; 271, 280, 383 | 300, **missed** by the medians |
| [Upserts beside a sink that is down](720-what-should-a-sink-that-is-down-keep.md), over their rate while it is up, with 384 MiB | 0.86, 0.90, 1.03 | 1, not always met |

#### State beyond memory

One worker held 234 million parcels in 1 GiB for 15 minutes, in [one run](632-does-a-worker-hold-234-million-parcels-for-long.md).

| | Measured | Aim |
| --- | --- | --- |
| Updates a second | 47,004, on 0.46 cores | 47,000 |
| Peak memory, MiB | 676 | 1,024 |
| Peak disk over the live size | 2.5 | 3 |
| p99 freshness in each minute, ms | 175 to 379 in thirteen; 2,055 and 3,713 in two | 2,000, **missed** |
| p99 of a lookup, ms | 60 | 10, **missed** |

The next are [one run each](730-what-do-four-nodes-do-with-four-times-their-memory.md) of a slightly older build, on a quiet machine. Four nodes kept two copies on its one disk.

| Each node owns four times its `--memory` | Measured | All in memory | Aim |
| --- | --- | --- | --- |
| Highest fresh rate, million a second | 1.01 with 384 MiB; 1.70 with 576 | 5.17 | Half, **missed** |
| p99 of a lookup at that rate, ms | 25; 62 | 24 | 10, **missed** |
| p99 of a random lookup with no writes, ms | 1.6 | 0.9 | 10 |
| Seconds to load 98 million rows with a primary key | 427 | 69 | |
| Random upserts, a view's build, and the loss of a node | Not measured | | |

| 200 million parcels, in memory | Measured | Aim |
| --- | --- | --- |
| A backup to a folder, under 188,000 updates a second | 3,296 MB in 8.9 s | |
| The next, after about 1% had changed | 38 MB, or 0.011 of the first | 0.2 |
| Its restore into three nodes | 36 s, with every table and view right | All right |

#### Rolling upgrades

Four nodes were [restarted in turn with another build](620-how-do-two-builds-share-a-cluster.md), 6 s apart, under 188,000 updates a second.

| Freshness, ms | 8 million parcels | 40 million, one run | Aim |
| --- | --- | --- | --- |
| p99 in the worst minute | 498, 499, 358 | 548 | 2,000 |
| Worst | 908, 1,140, 861 | 1,056 | 5,000 |

#### Schemas that change

Under 188,000 updates a second, a view with a dependent was replaced, and then a column was added to 8 million parcels. One of the four nodes was killed during that `ALTER`, which had to be run a second time. Every answer was right.

| | Three runs | Aim |
| --- | --- | --- |
| Replacing the view, s | 0.8, 0.4, 0.4 | |
| Adding the column, s | 7.3, 5.0, 3.8 | |
| p99 freshness, ms | 850, 812, 265 | 2,000 |
| Worst freshness, ms | 1,081, 1,115, 799 | 5,000 |

    python -m benchmarks.alter deltrie --after 8 --kill -- --nodes 4 --workers 1 --copies 2 --parcels-per-worker 2M --seconds 40

#### Agreement with PostgreSQL

| | Measured | Aim |
| --- | --- | --- |
| [Random queries](710-what-do-100000-random-queries-find.md) under retractions, a fifth of them under `ALTER` too, and nearly all on one node | 101,451, with no different answer | 100,000 |
| Tables of [four applications](711-what-keeps-real-views-out.md) that we had never tried | 1,541 of 1,544 | 95% |
| Their views | 186 of 227, or 82% | 85%, **missed** |
| The same, after two of their blockers were mended | 204, or 90% | 85% |
| Views of six other applications, before and after mending for them | 66% and 80% of 307 | 85%, **missed** |

The views that went in equal PostgreSQL's after changes, except in the padding of `CHAR(n)`, where SQL leaves a choice, and where a view that they read was refused.

#### Window functions

CPU ms of three nodes for [one `INSERT` and one lookup in the view](600-how-does-a-window-read-only-what-changes.md). The aim is that `lag` costs at most three times as much in the larger partition. It costs 1.1 times, though most of each figure is the tick.

| Rows in the partition | 10,000 | 10 million |
| --- | --- | --- |
| No function | 5.9, 5.2, 6.2 | 5.6, 4.9, 5.3 |
| `lag` | 6.8, 6.4, 7.9 | 7.6, 7.0, 7.6 |
| `sum` over `ROWS 10 PRECEDING` | 6.1, 6.3, 6.3 | 10.4, 10.2, 8.3 |
| A running `sum`, changed at its end | 7.0, 6.6, 7.1 | 6.8, 7.6, 7.1 |

#### Building and testing

These took [32 cores of an AMD EPYC](741-what-did-the-build-wait-for.md), whose host grew quieter from run to run. The two commits were built in turn.

| Seconds | Now | Aim |
| --- | --- | --- |
| A clean `cargo build --release` | 337, 248, 224 | Half of c356bd0's 660 and 490. The runs beside those took 0.51 each, **just missed**. |
| An edit to one function of `gateway`, and `./test tests/queries/test_functions.py` | 12, 14 | 60 |
| The same in `sql` | 25, 28 | 60 |
| `./test quick`, once built | 194 | 240 |
| `.ci/run`, on a shared machine with the libraries below DataFusion built | 1,155 | 1,200; not measured from a new clone |

## On separate machines

[Larchmont's job](../docs/results.md) at full size, through a day of failures, and on 1,000 nodes. Every answer checked in
these runs was right. Several targets for freshness were missed, and are marked so.

**The machines** were virtual, with two cores and 8 GiB each, on hosts shared with others. Their speeds differed by about
two to one, and a host sometimes took half of a machine's time. **The network** was a tunnel that ran on those
same cores, with a round trip of 1 to 3 ms. It used about as much CPU as Deltrie did, and counts among the cores below.
So rates here are far below [those on one machine](../docs/results.md), and every tick waits for the slowest machine.

There are three copies throughout, and the load comes from further machines. Each run had other machines.

    deltrie node --dir DIR --host HOST --seeds SEEDS --workers 2 --insecure            # on each machine
    deltrie init --at HOST:7400 --expect 64
    deltrie bench larchmont --at HOST:7400 --load-machines 12 --load-machine $I --record load-$I.json \
        --parcels-per-worker 23.44M --phases steady:480,steady:600,steady:120@20M --check-every-s 0
    deltrie bench report load-*.json

### Full size, with no trouble made

128 workers on 64 machines held three billion parcels, with 400 producers and 1,000 subscribers. One machine lost over half of its time to its host, and set the pace. Another fell silent for a moment in the first minute, and was evicted. There was one run.

| Offered, million updates a second | 6 | 12 | 20 |
| --- | --- | --- | --- |
| Taken | 6.1 | 11.3 | **13.1** |
| Median freshness, s | 0.9 | 2.8 | 25 |
| p99 by minute, s; the target is 2 | **6.4, 2.9, 2.2** | **13** | **34** |
| The nodes' CPU, µs an update | 2.9 | 2.0 | 2.4 |
| Idle cores | 68% | 57% | 52% |

[The journal](991-what-did-the-beat-change-at-full-size.md) says where the time went, by `benchmarks/where.py`.

### Full size, through a bad day

These runs, and those below, are of earlier builds, whose ticks had no beat.

128 workers on 64 machines held three billion parcels, and took 6 million updates a second from 400 producers, with 1,000 subscribers. There were two runs. At the end of each, every row of every
table and view, and all that each subscriber had added up, equalled the oracle's.

| | Noisy hosts | Quieter hosts | Target |
| --- | --- | --- | --- |
| Time in which a host took a quarter of a machine or more | 6% | 1% | |
| Loading, s | 152 | 135 | |
| Median freshness in the bad day, s | 1.1 | 0.4 | |
| Largest resident size, MiB | 3,736 | 3,454 | |
| Fullest disk, over the live size of a mean node's copies | 2.3 | 2.3 | 3 |

The build on the noisy hosts did not yet [shed a machine whose cores are slow](750-who-waits-longest-after-a-failure.md), and one such machine set its pace.

#### Losing a machine

Each run began with a bad day: seven troubles, about a minute apart, each on another machine. The slow spells lasted 45 s. **Figures that miss their targets are bold.**

| Worst freshness in that minute, in seconds | Noisy hosts | Quieter hosts | Target |
| --- | --- | --- | --- |
| Four busy loops compete for a machine's cores | 2.2 | 1.4 | 5 |
| All that a machine sends is delayed by 100 ms | 4.4 | 1.8 | 5 |
| A disk does 20 operations a second | 4.7 | **6.1** | 5 |
| A node is killed, and started 3 s later | **5.4** | 1.7 | 3 |
| A machine is destroyed | **3.1** | 2.9 | 3 |
| The coordinator's machine is cut off for good | **6.9** | 2.8 | 3 |
| Another is destroyed | **6.5** | **3.05** | 3 |
| Minutes whose p99 passed 2 s | **7 of 8** | **4 of 8** | none |
| Longest time short of copies, s | **70** | 32 | 60 |

On the quieter hosts, the minute of each lost machine had a p99 of 2.1 or 2.2 s. No view was computed from its tables, and every subscriber resumed.

#### The minutes after

The load went on for ten minutes with no more trouble made, though machines were still left out for want of cores. By minute, p99 in seconds was

    noisy hosts    3.1  2.6  3.7  1.6  1.8  1.6  1.5  1.9  2.03  1.8
    quieter hosts  1.0  1.0  1.2  1.3  1.3  1.6  1.2  1.2  1.1   3.6

So **four minutes missed the target** of 2 s in one run, and one in the other. In an earlier run on noisy hosts, 60 machines were offered 20 million updates a second. They took 16.7 million, and so **were not fresh**.

### On one noisy machine

Fourteen nodes had one core each, from which a thief took time as those hosts and their tunnel do. They held 31 million parcels and took 840,000 updates a second, on a quiet machine of 32 cores (AMD EPYC).
The figures are from before new owners read their shards ahead, and from an outside script, of which `benchmarks/noisy_day.py` is a port:

    taskset -c 0-17 python -m benchmarks.noisy_day --seed 1

| Freshness, in seconds | Seed 1 | Seed 2 | Seed 3 | Target |
| --- | --- | --- | --- | --- |
| Median | 0.31 | 0.39 | 0.47 | |
| p99 of the worst minute | **2.6** | **3.2** | **2.7** | 2 |
| Worst, in the calm | 1.5 | 1.6 | 1.9 | 2 |
| A disk takes 0.8 s a sync, and a node joins | **3.1** | **3.4** | **3.1** | 2 |
| A node falls silent | **4.4** | **4.6** | **3.7** | 2 |
| The coordinator falls silent | **4.3** | **3.6** | **3.5** | 2 |

So **every trouble missed its target**. No generation began without a trouble. In 20 s of overload the cluster took 3.0 to 3.8 million updates a second and evicted nobody, and views were up to 29 s stale.
[The journal](930-what-does-doing-no-harm-gain.md) has the same runs of 7f0a0307.

### A thousand nodes

Eight nodes of one worker ran on each of 125 machines, with a billion parcels, 1,000 producers, 1,000 subscribers and 11.75 million updates a second. **That was not fresh in any of three runs.**
At best a tick took 0.9 s and freshness was about 2 s. Subscribers that fell behind did not always catch up, and after a machine was lost they were minutes stale. The runs were stopped before their answers were checked.
[The journal](650-what-do-planned-changes-cost-at-full-size.md#a-thousand-nodes) says what sets the pace, and has figures for 8, 32 and 128 nodes.

## SQL

Three benchmarks start a real cluster, feed it over Flight, and check its answers. [benchmarks.md](../docs/results.md) has
the main job. After [setting up](../benchmarks/README.md):

```sh
cargo install nexmark --version 0.2.0 --features bin --root target/tools
python -m benchmarks.tpch
python -m benchmarks.nexmark
python -m benchmarks.work
```

Each runs three nodes of one worker, with three copies and syncs on. A rate counts from the first batch sent until the view shows the last.
CPU is that of all three nodes, and includes writing the tables. *Stored* is what the view and the arrangements behind it hold, without the tables.

**The results on this page are of an earlier engine,** from one run of each on 20 cores of a very busy machine. So they give CPU time, and not rates.
[The journal](661-what-did-tpch-and-nexmark-cost-an-earlier-engine.md) has every figure.

### TPC-H

At scale factor 1 the tables hold 8,661,245 rows, from the `tpchgen` crate. All but `partsupp` have their
primary keys. Each query is created alone on the full tables. Then a 20th of the rows of every large table that it reads
is deleted, and put back. It must equal DuckDB at all three points: exactly, or to nine digits where DuckDB gives a float.

Then all 22 are created together. In each round every table has a 100th of its rows deleted, another updated, and the last round's deletions
put back; `nation` and `region` have one row of each. All 22 must equal DuckDB after the load and after every round.
`tests/queries/test_tpch.py` does the same at scale factor 0.01.

All answers were equal. Alone, a view was built in 0.5 to 5.3 s, and took 2.8 to 12.2 µs of CPU for an update.

### Nexmark

Each query takes 2 million events of the `nexmark` crate into empty tables, and must then equal DuckDB. The queries are
in [`nexmark.sql`](../benchmarks/nexmark.sql). There are no watermarks: a window stays open, and its rows stay stored.

| Query | How it differs from the original |
| --- | --- |
| q6 | It runs as a view of each seller's current average, by a rank. |
| q10 | It runs as a view. There is no sink to files. |
| q12 | Does not run: a row does not know when it was processed, so there are no windows of processing time. |
| q13 | It runs as a plain join, with a series for the side input. There is no join as of processing time. |
| q14 | It runs with `length` and `replace` in the place of its user-defined function. |

All answers were equal, and an event took 1.4 to 16.6 µs of CPU. Later runs are in the journal:
[nine of the queries beside the last release](580-how-often-is-a-byte-of-text-copied.md), and [q11](600-how-does-a-window-read-only-what-changes.md#the-rest-of-the-work).

### Does the work follow the change?

One group holds the numbers from 0 up. Its greatest row is retracted, one in each tick, and the view is read and checked
after each. There are three turns of 300. `count` shows what a tick and a read cost with nearly no work to do.
The queries are in [`work.py`](../benchmarks/work.py). For 100 retractions in each tick, add `--each count max --step 100 --ticks 30`.

A tick and its read took 7.5 to 15.1 ms of CPU for all eleven views, whether the group had 10,000 rows or 10 million. For `max`, the larger group cost 1.2 times
as much. With the CPU of `count` taken from both, it was 1.9 times.

## Hot keys

**The results are of an earlier engine,** on a 32-core AMD EPYC. [The journal](660-what-did-hot-keys-cost-an-earlier-engine.md) has every run. Misses are bold.

| | Aim | Result |
| --- | --- | --- |
| The highest fresh rate, over that with even depots | 70% | 96% |
| Freshness: p99 of the worst minute | 2 s | 0.11 to 0.34 s, but **18 s** in *long*, which had four cores of a busy machine |
| The busiest over the mean | 1.3 | Up to 1.21 for memory, and **1.33** for CPU |
| Space over the live size | 3 | Up to 2.09 in memory, and **3.74** on disk |
| What ten more views add to a join's inputs | 10% | Under 0.1% with an index, and up to **196%** without |

## The speed of sinks

`python -m benchmarks.kafka --nodes 2 --workers 1 --messages 3000000 --rows 500000` times each sink's snapshot, and then a backlog of updates. Rows have eight integers, and
the time includes starting the sink.

In [one run of an earlier engine](492-how-does-a-sink-fence-its-last-writer.md#the-numbers), on four busy cores that the destination shared, snapshots went at 147,000 to 350,000 rows
a second. Updates went at 67,000 into PostgreSQL without `fsync`, and about 180,000 into Kafka. [The benchmarks](#sources-and-sinks) say what an outage costs.

## The speed of a Kafka source

A topic needs several partitions to use several cores.

`python -m benchmarks.kafka --nodes 2 --workers 1 --messages 3000000` feeds the three views of [the main benchmark](../docs/results.md) from a topic of JSON, with `none` and with `upsert`, and with two copies.
[The benchmarks](#sources-and-sinks) have its rate.

## The speed of a PostgreSQL source

`python -m benchmarks.postgres_source` follows pgbench's tables. [The benchmarks](#sources-and-sinks) have its snapshot, lag and backlog.
`python -m benchmarks.migrations` times the other tables through migrations of a large one.
