# What did the safer engine cost, on a quiet machine?

Tails, subscribers that hear every time, checked inserts, spilling and the short path for lookups were each timed on a machine with several times as much
work as cores. This compares c356bd0 with c48fa81, which has them all, on an idle machine of 32 cores. They ran in turn, three times each. Every answer that was checked was right.

| | c356bd0 | c48fa81 |
| --- | --- | --- |
| Larchmont at 2 million a second: busy cores | 1.94, 1.92, 1.75 | 1.95, 1.92, 2.04 |
| At full speed: million updates a second | 5.30, 4.86, 5.48 | **4.93, 4.58, 4.62** |
| Peak memory, MiB | 4,106, 4,003, 4,091 | 4,498, 4,698, 4,629 |
| One-row `INSERT` a second, one client | 367, 420, 422 | 393, 450, 470 |
| 64 clients | 2,460, 2,381, 2,499 | 2,491, 2,537, 2,496 |
| `UPDATE` by key, one client | 14, 15, 15 | 360, 451, 481 |
| 64 clients | 55, 57, 56 | 1,886, 1,956, 2,044 |
| `COPY`, million rows a second | 2.01, 1.95, 1.90 | 1.97, 1.94, 2.00 |
| Lookups a second, 64 clients | 3,684, 3,995, 3,265 | 66,045, 54,035, 67,388 |

    deltrie bench larchmont --nodes 4 --copies 3 --cores 0-3 --load-cores 8-23 --parcels-per-worker 10M --phases steady:15@2M,steady:20@max
    python3 -m benchmarks.writes PROGRAM --loads '^(insert_(1|64)|update_(1|64)|copy)$' --runs 1 --seconds 2

**Full speed fell by 13%, against a limit of 5%.** In that build tails were sent at any rate. They now [pause when views change fast](300-how-little-can-a-takeover-compute.md).
We did not time the changes apart, so that they are the cause is a guess. Checking that an inserted key is new costs nothing that shows.

Lookups on one node, as a ratio to PostgreSQL on the same cores, with pgbench for 2 s. The aims were 2 and 1.5, and 0.8 for one client.

| Clients | 1 | 64 | 256 |
| --- | --- | --- | --- |
| Idle | 0.84, 0.76, 0.86 | 1.00, 1.00, 0.96 | 0.95, 1.54, 1.56 |
| Beside writes | 0.75, 0.78, 0.70 | 0.66, 0.49, 0.57 | 0.97, 0.85, 0.83 |

PostgreSQL's own rate at 256 clients ranged from 30,000 to 59,000, and beside writes it often fell behind the load that Deltrie took.

## With tails that pause

On another such machine, at fcb68ca, full speed was 4.89, 4.55 and 5.17 million a second, against 5.07, 5.35 and 5.55 for c356bd0. **That is 8.6% less by
the medians, and still over the limit,** though the ranges overlap. Peak memory was within 3%.

The bad day of [entry 300](300-how-little-can-a-takeover-compute.md), with 20 nodes of 5 million parcels, then ran three times. Answers were right, and nothing was computed from the tables.

| | Runs | Limit |
| --- | --- | --- |
| Worst freshness, s | **3.6, 3.6, 3.2** | 3 |
| p99, s | **2.6, 2.2, 2.4** | 2 |
| Short of copies, s | 6, 6, 6 | 20 |
| Peak disk, over its calm size | 2.9, 3.0, 2.9 | 3 |

At c356bd0 the worst freshness was 83 and 103 s. So the collapse is gone, but the run of 2.2 s in entry 300 was a good one, and the limit is missed. Most of the troubles
that passed 3 s were restarts. Acknowledgements never stopped for over 1.6 s, so the rest is spent after ticks resume.
