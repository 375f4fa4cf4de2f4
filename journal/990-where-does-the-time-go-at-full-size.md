# Where does the time go at full size?

**The question that needs many machines:** with nobody shed for cores, are 64 machines busy, held up by a slow few, or waiting for each other? One machine can't say, since its nodes share a clock, a disk and a kernel.

## The run

Commit 67a4ac48, before ticks had a beat. 64 virtual machines of two cores held 3 billion parcels in three copies, and 12 more ran 400 producers and 1,000 subscribers. Their network is a tunnel on the same cores, with a round trip of 2 ms.
No trouble was made, the whole run was one generation, and every answer was right. `benchmarks/where.py` made the table from the kernels' counters and from `system.history` and `system.waits`. There was one run.

    deltrie bench larchmont --at HOST:7400 --load-machines 12 --load-machine $I --record load-$I.json \
        --parcels-per-worker 23.44M --phases steady:180,steady:60@12M,steady:45@20M --check-every-s 0

|  | Loading | 6 million | 12 million | 20 million |
| --- | --- | --- | --- | --- |
| Half, 90% and the last had finished, s | 126, 134, 136 |  |  |  |
| Took, s; **the limit** | 133; **3.1** | 180 | 60 | 45 |
| The limit of freshness: p50, p99, ms | | **145, 270** | **150, 275** | **155, 280** |
| Freshness: p50, p99, worst, ms |  | 402, 1454, 1993 | 442, 3168, 3648 | 3697, 5916, 7664 |
| Lookup: p50, p99, ms |  | 15, 178 | 18, 229 | 53, 806 |
| Million updates a second | 22.3 | 6.0 | 12.0 | 20.7 |
| Cores: workers | 16% | 6% | 10% | 13% |
| Cores: the node's other threads | 11% | 14% | 16% | 19% |
| Cores: the network and all else | 28% | 17% | 23% | 29% |
| Cores: taken by the host | 7% | 3% | 3% | 8% |
| Cores: idle | 37% | 60% | 48% | 30% |
| Workers that waited for a core | 24% | 8% | 13% | 27% |
| The nodes' CPU, ns an update | 1,550 | 4,245 | 2,798 | 1,990 |
| Of that, the workers' | 907 | 1,339 | 1,065 | 834 |
| Bytes to peers, an update | 172 | 173 | 170 | 167 |
| Ticks a second | 1.3 | 3.8 | 3.2 | 1.3 |
| A tick's sync, ms | 36 | 4 | 9 | 39 |
| Slowest tick: half computed, ms | 1233; 2312 | 117; 396 | 125; 926 | 1082; 1895 |
| Slowest tick: 90% computed, ms | 1426; 2423 | 144; 773 | 154; 956 | 1208; 1994 |
| Slowest tick: the last computed, ms | 1602; 2706 | 187; 894 | 223; 1197 | 1411; 2270 |
| Slowest tick: half voted, ms | 1278; 2381 | 132; 472 | 138; 936 | 1139; 1994 |
| Slowest tick: 90% voted, ms | 1490; 2505 | 180; 792 | 191; 1313 | 1340; 2126 |
| Slowest tick: the last voted, ms | 1679; 2845 | 228; 1228 | 253; 1334 | 1447; 2273 |
| Slowest tick: half knew of the commit, ms | 1621; 2869 | 245; 1044 | 275; 1506 | 1441; 2315 |
| Slowest tick: 90% knew of the commit, ms | 1738; 2881 | 268; 1269 | 291; 1507 | 1570; 2320 |
| Slowest tick: the last knew of the commit, ms | 1781; 2905 | 275; 1271 | 303; 1509 | 1585; 2412 |
| Critical path | queue 88%, core 4%, earlier_tick 4%, link 2%, computing 1%, disk 0% | queue 50%, core 21%, link 20%, disk 4%, computing 4%, commit 1% | queue 48%, core 30%, link 12%, computing 5%, disk 3%, earlier_tick 2% | queue 54%, core 19%, earlier_tick 12%, link 10%, computing 4%, disk 1% |
| The last tenth: their part of the machines' waits | 69% | 71% | 80% | 59% |
| The last tenth: taken by the host | 15% against 7% | 11% against 3% | 8% against 3% | 14% against 8% |
| The last tenth: their nodes' CPU | 33% against 27% | 27% against 20% | 33% against 26% | 39% against 32% |

A cell of the slowest tick has the median over the seconds, and then the p99. Each node reports its own slowest tick of each second, so those rows mix ticks a little. The cores of the load count until 90% had finished.
No core was idle for the disk. "The last tenth" are the six machines that were most often on the critical path, beside all 64.

**The limit** is 132 ns of CPU an update ([500](500-what-is-left-in-the-cost-of-an-update.md) counts it by step). That is 3.1 s for the load on 128 cores, and 0.6% of the cores at 6 million a second. It leaves the tunnel out, which took about as
much as the nodes. The limit of freshness is calculated for a beat of 250 ms: the wait for the beat, that CPU, one sync, and twelve messages of 1 ms in a row (opening 2, exchange 2, copy 1, votes 2, Raft 2, commit 2, subscriber 1).

## What it says

- **They mostly waited.** At the customer's rate the cores were 60% idle, and computing was 4% of the critical path. Half was the wait for a tick to open, and most of the rest a core or a link.
- **The waiting is for a few.** Six machines had 71% of the machines' waits. Their hosts took 11% of their time, against 3%, and the same work cost them a third more CPU. So they were slower machines, and had no fault. We did not count their rows.
- **The tail is short only because everyone shares it.** In the usual slowest tick, half had computed after 117 ms, 90% after 144, and the last after 187. But a mean tick has about 17 ms of work for a worker, so the first half also spent their time waiting for frames.
- **It can't use its cores even when it is behind.** At 20 million, and while loading, ticks took 1.4 to 1.7 s, and a third of the cores was idle.
- **An update costs 32 times the limit** at the customer's rate, and two thirds of that is outside the workers. In a profile of one node, switching tasks was 8%, and counting the tails' bytes and ranges 6%.
- After the load, subscribers waited 45 s for their snapshots, and the final check took 190 s.

So ticks should overlap and open on a beat, and messages should be fewer and smaller. Faster operators would gain almost nothing here.
