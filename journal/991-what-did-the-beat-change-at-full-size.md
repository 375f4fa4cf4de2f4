# What did the beat change at full size?

**The question that needs many machines:** [990](990-where-does-the-time-go-at-full-size.md) found them waiting for each other. Do the beat, pushed changes, the exchange by node and spread checkpoints shorten that wait, on the same machines?

## The runs

The command, the sizes and the limits are those of 990: 3.1 s for the load, 132 ns an update, and a freshness of 145 ms, or 270 at the p99. "After" had the beat, the pushes, the exchange by node, spread checkpoints and idle views,
but not the fixes of [1005](1005-can-one-subscriber-delay-all-others.md) and [1015](1015-which-lagging-view-is-to-blame.md). It ran first. "Before", 67a4ac48, ran on the same machines straight afterwards. There was one run of each, and every answer was right.
The load took 135 s before, and 178 s after.

| | Loading: before | After | 6 million: before | After | 12 million: before | After | 20 million: before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Half, 90% and the last had finished, s | 128, 132, 138 | 172, 180, 180 |  |  |  |  |  |  |
| Freshness: p50, p99, worst, ms |  |  | 803, 2133, 2938 | 900, 5284, 8274 | 1182, 3774, 4303 | 2798, 12935, 14555 | 6196, 16642, 20400 | 24512, 33847, 42366 |
| Lookup: p50, p99, ms |  |  | 13, 131 | 10, 135 | 27, 288 | 17, 1108 | 50, 1706 | 28, 3092 |
| Million updates a second | 22.5 | 16.6 | 6.0 | 6.1 | 11.9 | 11.3 | 14.9 | 13.1 |
| Cores: workers | 16% | 12% | 6% | 6% | 9% | 8% | 10% | 14% |
| Cores: the node's other threads | 11% | 8% | 14% | 8% | 15% | 10% | 16% | 9% |
| Cores: the network and all else | 26% | 20% | 17% | 13% | 21% | 18% | 24% | 18% |
| Cores: taken by the host | 8% | 7% | 6% | 6% | 6% | 7% | 7% | 7% |
| Cores: idle | 39% | 52% | 58% | 68% | 49% | 57% | 42% | 52% |
| Workers that waited for a core | 22% | 17% | 8% | 6% | 13% | 11% | 20% | 16% |
| The nodes' CPU, ns an update | 1,526 | 1,577 | 4,240 | 2,866 | 2,630 | 1,994 | 2,295 | 2,350 |
| Of that, the workers' | 896 | 939 | 1,302 | 1,259 | 960 | 902 | 881 | 1,415 |
| Bytes to peers, an update | 171 | 171 | 175 | 163 | 161 | 162 | 178 | 136 |
| Ticks a second | 1.3 | 1.2 | 3.1 | 2.8 | 2.2 | 1.4 | 1.0 | 1.0 |
| A tick's sync, ms | 35 | 29 | 6 | 7 | 14 | 18 | 39 | 22 |
| Generations | 0 | 0 | 0 | 3 | 0 | 0 | 0 | 0 |
| Slowest tick: half computed, ms | 1217; 2205 | 1197; 2112 | 221; 665 | 354; 1341 | 341; 1045 | 634; 1899 | 1009; 2264 | 1423; 3968 |
| Slowest tick: 90% computed, ms | 1346; 2404 | 1459; 2630 | 289; 759 | 429; 2083 | 430; 1136 | 908; 2078 | 1319; 2348 | 1787; 3979 |
| Slowest tick: the last computed, ms | 1532; 2685 | 1704; 3061 | 386; 824 | 502; 2085 | 575; 1366 | 1094; 2418 | 1574; 2473 | 2003; 3998 |
| Slowest tick: half voted, ms | 1244; 2295 | 1312; 2154 | 254; 712 | 389; 1385 | 373; 1099 | 724; 2025 | 1072; 2296 | 1479; 3968 |
| Slowest tick: 90% voted, ms | 1449; 2428 | 1624; 2789 | 361; 907 | 510; 2083 | 571; 1292 | 1085; 2468 | 1484; 2815 | 1829; 3979 |
| Slowest tick: the last voted, ms | 1651; 2867 | 1854; 3246 | 471; 1007 | 617; 2085 | 686; 1782 | 1351; 2966 | 1866; 3324 | 2011; 3998 |
| Slowest tick: half knew of the commit, ms | 1570; 2884 | 1773; 3330 | 491; 1250 | 584; 1884 | 684; 1924 | 1263; 2977 | 1908; 3338 | 1863; 4074 |
| Slowest tick: 90% knew of the commit, ms | 1746; 3205 | 1997; 3372 | 558; 1284 | 688; 2116 | 777; 1926 | 1484; 3030 | 2007; 3340 | 2110; 4085 |
| Slowest tick: the last knew of the commit, ms | 1756; 3220 | 2013; 3391 | 578; 1294 | 711; 2125 | 790; 1932 | 1517; 3265 | 2203; 3434 | 2114; 4122 |
| Critical path | queue 89%, core 4%, earlier_tick 3%, link 3%, computing 1%, disk 0% | queue 90%, earlier_tick 3%, core 3%, link 3%, computing 1%, disk 0% | queue 44%, core 25%, link 21%, disk 6%, computing 3%, earlier_tick 1% | queue 33%, core 26%, earlier_tick 19%, link 9%, computing 6%, generation 4% | queue 44%, core 24%, link 22%, disk 4%, computing 4%, earlier_tick 1% | queue 56%, core 15%, link 13%, earlier_tick 12%, computing 3%, disk 2% | queue 73%, core 11%, link 9%, earlier_tick 5%, computing 2%, disk 1% | queue 86%, earlier_tick 4%, core 4%, view 3%, link 2%, computing 1% |
| The last tenth: their part of the machines' waits | 63% | 81% | 79% | 95% | 82% | 90% | 80% | 86% |
| The last tenth: taken by the host | 16% against 8% | 22% against 7% | 26% against 6% | 29% against 6% | 24% against 6% | 24% against 7% | 12% against 7% | 24% against 7% |
| The last tenth: their nodes' CPU | 30% against 27% | 24% against 20% | 25% against 20% | 21% against 13% | 30% against 24% | 22% against 17% | 29% against 27% | 28% against 24% |

At 6 million the p99 of each minute was 1.7, 2.0 and 2.4 s before, and 6.4, 2.9 and 2.2 s after. In that first minute a machine did not answer for a moment and was evicted, which took three generations. We don't know why it was silent.

## What it says

- **An update costs a third less at the customer's rate:** 2,866 ns against 4,240, and the tunnel's share fell too. All of the gain is outside the workers. Bytes hardly fell.
- **Views were no fresher, and at 12 and 20 million they were staler.** That is the opposite of what we expected, and of what one machine showed ([941](941-what-does-a-late-node-do.md)).
- **One machine set the pace in both runs.** Its host took 50 to 61% of its time, and it had at most 6% idle, while the cluster had half or more. It alone was 50 to 71% of the machines' waits. Less waste doesn't help a machine that is still full.
- **The load's figures don't compare.** That machine lost 47% to its host during the one, and 10% during the other.
- **At 6 and 12 million they do, roughly:** it lost 57 and 50% before, and 61 and 54% after. `earlier_tick` rose from 1% of the critical path to 19 and 12%. Our guess, which is untested: with no gap after a long tick, the full machine always has a
  second tick queued, and a node's relay now puts its first hop on one worker. Four points more of theft on a full machine could also be all of it.

## What stands in the way

Every tick needs every machine, and every machine has an equal share of the shards, producers, subscribers and relaying. So the cluster runs at the speed of its slowest host, with half its cores idle. In 990 the slowest tenth lost 11% to their hosts,
and the same build was fresh at 6 million and took 20. Here they lost 26%, and it was neither.

Shedding such a machine costs more than it gains ([860](860-when-does-a-remedy-cost-more-than-its-trouble.md)). What is left is to give it less: first its clients and its relaying, which move with no state, and then shards by its speed.
Neither is built. The two guesses above want a switch at run time, in alternating minutes, since a host changes between two runs by more than the builds differ.

## On one idle machine

Release builds of 7f0a0307 and of "after" ran in turn on 32 cores, with every answer right.

    python -m benchmarks.many_nodes --seconds 12 --repeats 3 --programs OLD NEW
    deltrie bench larchmont --nodes 4 --workers 1 --copies 2 --cores 0-3 --load-cores 8-23 --rate max --seconds 8 --check-every-s 0 --parcels-per-worker 5M

| | 7f0a0307 | After | Aim |
| --- | --- | --- | --- |
| 64 nodes: CPU, ns an update | 3,011, 2,716, 2,894 | 2,065, 1,975, 2,188 | Half. **Missed:** it is 0.71. |
| Median freshness, ms | 345, 337, 320 | 286, 275, 274 | |
| p99, ms | 843, 1,063, 736 | 707, 665, 573 | 500, **missed** |
| Packets to peers for 1,000 updates | 7.5, 6.9, 7.4 | 4.1, 3.9, 4.1 | |
| Four cores at full speed, on small tables: million a second | 10.3, 11.0, 11.5 | 12.2, 11.0, 12.2 | No slower |
