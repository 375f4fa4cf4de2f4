# When should a tick open?

## The problem

A tick has fixed costs: a frame to each neighbour in each stage, a sync on every node, a log record, and one more small
batch in every spine. Opening one whenever there is input answers a lone `INSERT` in milliseconds, but under steady load
it spends most of the CPU on those costs. A fixed interval is cheap, and slow for everyone.

## The options

- **At once:** whenever there is input and fewer than two ticks are open.
- **Fixed:** 200 ms after the last tick.
- **By rate:** input that finds no tick open gets one at once. Other input waits √rate / 5 − 5 ms from the last tick,
  the rate being updates a second for each worker, and at least half of a tick's latency. That is about 40 ms at 47,000
  and 195 ms at a million. A node that had to leave input waiting says so in its vote, and then there is no wait.

The first two were made by overriding `gap` in `Pace::next_open`, at commit caf7274; they were never committed.

    deltrie bench larchmont --parcels-per-worker 1M --seconds 8 --rate RATE --batch-ms BATCH

Four nodes of one worker, unpinned, on a 32-core machine shared with builds (load average 65 to 100, and 130 for the
last run, marked *). Each cell has two runs. Every answer was right.

| Rate | A batch every | Pacing | Busy cores a node | Median freshness, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 188,000 | 10 ms | at once | 0.51, 0.52 | 39, 42 | 76, 71 |
| | | fixed | 0.10, 0.10 | 164, 139 | 335, 248 |
| | | by rate | 0.19, 0.23 | 57, 39 | 159, 101 |
| 188,000 | 50 ms | at once | 0.32, 0.50 | 57, 45 | 218, 138 |
| | | fixed | 0.07, 0.09 | 139, 153 | 251, 338 |
| | | by rate | 0.18, 0.19 | 56, 54 | 101, 116 |
| 1,200,000 | 10 ms | at once | 0.56, 0.49 | 65, 68 | 189, 185 |
| | | fixed | 0.17, 0.15 | 182, 165 | 337, 308 |
| | | by rate | 0.21, 0.22 | 86, 88 | 147, 146 |
| 1,200,000 | 50 ms | at once | 0.83, 0.59 | 33, 60 | 224, 236 |
| | | fixed | 0.16, 0.18 | 161, 214 | 282, 736 |
| | | by rate | 0.19, 0.15* | 109, 255* | 197, 750* |

## The choice

By rate. It took 23% to 56% of the CPU that opening at once did, and kept p99 under 200 ms in seven runs of
eight, where the fixed interval managed 250 ms once. It costs about a tenth of a core a node more than the fixed interval
at the low rate, where there is CPU to spare. The constants were chosen before these runs and not tuned. Rates near a
core's limit, and large clusters, were compared [later](004-how-many-hops-and-how-long-a-tick.md).
