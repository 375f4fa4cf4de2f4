# How do the two days go on the present tick?

## The problem

The noisy day was last run in [930](930-what-does-doing-no-harm-gain.md), and the bad day in [931](931-what-became-of-the-bad-day.md). The tick has changed since.
Then came the relief of slow machines ([1030](1030-what-should-a-slow-machine-be-given.md)) and longer checkpoints ([1031](1031-why-was-every-spike-a-checkpoint.md)), which leave heirs more log to read.

## How we measured

    taskset -c 0-17 python -m benchmarks.noisy_day --seed N
    taskset -c 0-27 python -m benchmarks.bad_day

We ran two release builds on a virtual AMD EPYC of 32 cores that ran nothing else.

- **Old** is 8e0aceb0. **It had only one run of each day,** with seed 1, so it has no range.
- **New** is e4e19186 (build 9f4aba9b227d1b41), which became 5cccbb74 in a rebase. It had three runs, with seeds 1, 2 and 3. It has 1030 and 1031, increments that replicas work out, quicker eviction and much else,
  so no figure is of one change. It lacks the two guards at the end of 1030, which came with 337f2faa.

**Every answer was right in all eight days, no subscriber was lost, and no node panicked.** We kept the summaries and the causes of generations, but not the logs.

| For both days together | Old | New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- |
| CPU time, with thieves and load, s | 3,392 | 3,204 | 3,282 | 3,439 |
| Waited for the host, s | 4.4 | 2.6 | 6.9 | 16.0 |

## The noisy day

**All four runs fail the aim of 2 s.** The figures of 930 came from the script of which this day is a port. That charged a batch to a trouble from 1 s before it, and this one does from 3 s before.

| | 3d500cd0, in 930 | Old | New |
| --- | --- | --- | --- |
| Median freshness, s | 0.31, 0.39, 0.47 | 0.28 | 0.28, 0.27, 0.31 |
| p99 in the first minute, s | 1.2, 1.3, 1.5 | 0.4 | 0.4, 0.4, 0.4 |
| In the second | 2.4, 3.2, 2.7 | 2.4 | 2.0, 1.8, **2.2** |
| In the third | 2.6, 1.8, 2.5 | 2.4 | **3.7**, 1.4, 1.9 |
| Worst freshness in the calm, s | 1.5, 1.6, 1.9 | 0.6 | 0.6, 0.6, 0.6 |
| From the slow disk on | 3.1, 3.4, 3.1 | 2.4 | **2.6, 3.0, 2.4** |
| From the silent node on | 4.4, 4.6, 3.7 | 3.5 | 1.8, 2.0, **4.3** |
| From the silent coordinator on | 4.3, 3.6, 3.5 | 4.4 | **4.2**, 1.9, **2.4** |
| Short of copies after the slow disk, s | | 2.4 | 2.1, 2.4, 3.0 |
| After the silent node | | 3.7 | 2.0, 2.7, 2.6 |
| After the silent coordinator | | 3.4 | 3.4, 3.2, 6.2 |
| Views computed from their tables | 0, 0, 0 | 0 | **1**, 0, 0 |
| Generations under the steady load | 7, 7, 6 in all | 7 | 7, 7, 7 |
| Those that no trouble called for | 0, 0, 0 | 0 | 0, 0, 0 |
| Taken in overload, million updates a second | 3.1, 3.8, 3.0 | 2.6 | 3.0, 4.1, 3.0 |
| Median freshness in overload, s | | 18 | 16, 12, 15 |
| Worst freshness in overload, s | 28, 25, 29 | 35 | 34, 29, 34 |

- The calm's peaks of 930 are gone, and were already in the old build.
- A silence cost about 2 s in four cases of six, and over 4 s in the other two. In 930 and the old run none cost under 3.5 s.
- **On seed 1 a view was computed from its tables,** which neither the old build nor 3d500cd0 did. That run also has the worst minute. We don't know when or why, nor whether the two are connected.
- The worst freshness in overload is 4 to 6 s above that of 930 on each seed. The old build's is as high.
- Every run had one shedding for a disk, two joins, two moves and two evictions. Seed 2 had a third eviction, outside the steady load. The day did not count it as uncalled, and we can't say whose it was.

## The bad day

**The old build passed its one run, and the new one passed one of three.** The aims are 3 s at worst, and a p99 of 2 s.

| Run | Median, s | Worst, s | p99 by minute, s | Short of copies, s | Generations | Passes |
| --- | --- | --- | --- | --- | --- | --- |
| 7f0a0307, its quiet run in 931 | | 2.3 | 1.8, 1.5, 1.7 | 5 | 42 | yes |
| d294bd0c, its two there | | 4.5; 5.2 | 1.3, 3.4, 2.4; 1.5, 2.1, 3.5 | 25; 8 | 30; 30 | no |
| Old | 0.28 | 2.4 | 1.8, 1.4, 0.9 | 6 | 34 | yes |
| New 1 | 0.26 | 2.6 | 0.7, 1.2, 1.5 | 7 | 33 | yes |
| New 2 | 0.26 | **5.5** | 0.7, 1.7, **5.0** | 6 | 34 | no |
| New 3 | 0.27 | **4.9** | 0.7, **3.6, 2.2** | 8 | 33 | no |

No view was computed from its tables. Every run had 13 evictions, 10 or 11 joins and 9 to 11 moves. The worst freshness in each act, in seconds:

           calm stutter pause  the ten restarts                         machine coordinator
    old    0.6  0.8     2.4    0.9 1.1 1.6 0.7 0.8 1.0 2.0 1.2 0.8 0.8  0.8     1.8
    new 1  0.4  0.8     1.4    0.8 0.7 0.7 0.6 1.7 0.8 1.3 2.5 1.9 2.6  2.0     1.2
    new 2  0.3  0.8     1.2    0.9 1.0 0.6 0.7 1.0 2.2 1.3 0.8 1.0 1.5  2.0     5.5
    new 3  0.4  0.7     1.0    1.0 0.9 0.7 0.6 4.9 0.9 0.7 2.8 3.1 1.0  1.0     4.1

And how long shards were short of copies:

    old    0    0       5.8    2.4 3.9 3.6 2.3 2.5 2.6 5.4 2.0 2.3 2.6  2.8     3.0
    new 1  0    0       1.0    1.9 1.9 1.9 2.5 4.8 2.2 3.4 2.6 5.2 6.9  3.8     1.9
    new 2  0    0       1.1    1.4 1.6 1.9 1.6 3.2 4.9 5.9 1.6 2.5 6.3  2.4     2.1
    new 3  0    0       0.8    2.0 2.3 2.2 1.6 6.8 2.2 2.6 7.9 5.0 2.0  3.3     5.3

**The new build is better at the first troubles, and probably worse at the later ones,** though that is three runs against one.

- The pause costs half as much, and the first four restarts stay within 1 s.
- From the fifth restart on, the worst is 2.6, 2.2 and 4.9 s, against 2.0. That is where the wave worsened in 931 too.
- The lost machine costs 2.0, 2.0 and 1.0 s, against 0.8.
- **The lost coordinator cost 5.5 and 4.1 s in two runs,** against 1.8. The first is above anything in the quiet runs of 931, as is its minute's p99.

## What is left

**Our guess, which is untested:** the last saved checkpoint is older since 1031, so a loss late in a wave leaves its heirs more to read. That would also fit silences that cost either 2 s or 4, and the recomputed view.
But the old build's silences cost 3.5 and 4.4 s without it, and its one bad day may have been lucky. The next step is three bad days of each of 8e0aceb0, the new build, and the new build with checkpoints of 5 s,
with `--dir`. The logs say why a view is computed from its tables, and how long the views took to catch up.
