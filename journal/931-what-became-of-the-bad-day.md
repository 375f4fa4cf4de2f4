# What became of the bad day?

Changes like those of [860](860-when-does-a-remedy-cost-more-than-its-trouble.md) and [877](877-how-should-a-new-owner-get-its-shards.md) had twice made a wave of restarts worse. So we ran

    taskset -c 0-27 python -m benchmarks.bad_day

with release builds of 7f0a0307 (old) and d294bd0c (new), in turn, on a virtual machine of 32 cores that ran nothing else. Every answer was right, and no subscriber was lost.

| Run | Waited for the host, s | Worst, s | p99 by minute, s | Short of copies, s | Views computed from tables | Generations | Passes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 739 | 55.0 | 7.4, 44.7, 43.5 | 67 | 13 | 27 | no |
| New 1 | 572 | 67.9 | 7.0, 62.9, 53.8 | 97 | 21 | 23 | no |
| Old 2 | 66 | 5.1 | 2.0, 2.3, 3.7 | 15 | 0 | 37 | no |
| New 2 | 1.8 | 4.5 | 1.3, 3.4, 2.4 | 25 | 0 | 30 | no |
| Old 3 | 0.9 | 2.3 | 1.8, 1.5, 1.7 | 5 | 0 | 42 | yes |
| New 3 | 1.2 | 5.2 | 1.5, 2.1, 3.5 | 8 | 0 | 30 | no |

Both builds collapsed on a crowded host. In the three quiet runs, the worst freshness in each of the ten restarts was:

    old 3  0.8 1.3 1.2 1.6 1.4 1.7 1.7 2.2 1.0 1.1
    new 2  0.9 1.5 1.4 1.4 1.9 2.7 2.5 2.7 4.5 3.6
    new 3  0.7 1.9 1.2 1.3 1.8 2.5 2.6 2.2 3.1 5.2

**So the wave has probably become worse,** though that is two quiet runs against one. In both, moves stop after the fourth restart and resume only after the wave, and freshness worsens from then on.
Old 3 kept moving throughout. Old 2 stopped too, and worsened too. The stutter costs no generation, where it cost two or three.

**Our guess, which is untested:** one switch, once everything is filled and loaded and ticks have been calm, does not fit in the 6 s between restarts. So shards pile up on the heirs, whose late ticks put the
switch off further. The next step is to run the wave with the wait for calm, and then the single switch, taken out. No gain has been measured for reading shards ahead.
