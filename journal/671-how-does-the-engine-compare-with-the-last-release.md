# How does the engine compare with the last release?

Most recent changes were timed on a busy machine, and [one quiet sitting](670-what-did-earlier-engines-measure.md) had put full speed a fifth below c356bd0's. So we ran de323174 and c356bd0 in turn on a fresh machine.
[The benchmarks](1111-what-did-earlier-builds-measure.md#speed) have the method, and later figures. "Now" is de323174.

| | c356bd0 | Now | Ratio | Aim |
| --- | --- | --- | --- | --- |
| **Highest fresh rate,** million updates a second | 3.87, 5.30, 4.40 | 5.35, 4.91, 5.24 | 1.19; the ranges overlap | |
| **At full speed** in the `steady` mix, million a second | 5.06, 5.03, 6.26 | 5.58, 4.34, 5.90 | 1.10; the ranges overlap | |
| CPU µs for an update | 0.74, 0.69, 0.62 | 0.66, 0.61, 0.62 | 0.90; the ranges overlap | 0.6, **missed** |
| Peak resident bytes a parcel | 67, 67, 70 | 71, 72, 70 | 1.06 | |
| **At 188,000 a second:** CPU µs for an update | 6.8, 7.1, 6.5 | 4.8, 4.7, 3.4 | 0.70 | 0.33, **missed** |
| Median freshness, ms | 39, 40, 48 | 108, 130, 109 | 2.7 | |
| p99 freshness, ms | 173, 124, 483 | 213, 377, 234 | 1.4 | 250, **missed** in one |
| p99 of a lookup, ms | 13.7, 11.2, 21.0 | 6.8, 14.3, 5.2 | 0.50 | 10, **missed** in one |
| **Offered 6 million a second,** which was never fresh: peak resident bytes a parcel | 52, 55, 56 | 63, 62, 69 | 1.16 | |

The peers ran on four cores too, but in one process, with no network, sync or copies.

| | The peer | Deltrie's cluster over it | Aim |
| --- | --- | --- | --- |
| differential dataflow, million a second | 2.90, 3.12, 3.42, 3.05, 3.29, 2.81 | **1.7**, by the fresh rate | 2.5, **missed** |
| DBSP | 2.15, 1.89, 1.88, 1.84 | 2.8 | |
| differential dataflow's peak bytes a parcel, after the 120 million updates of the last row above | 153, 157 | **0.41** | 0.33, **missed** |

- **The loss of a fifth did not repeat, and no gain in rate is proved.** The medians are 1.10 at full speed and 1.19 for the fresh rate, but the ranges overlap.
- A light load costs 30% less CPU, and its median freshness is 70 ms worse.
- **Peak memory under overload rose by 16%,** to 0.41 of differential dataflow's, so the aim of 0.4 is now missed. The new build also took more of that load: 5.2 to 6.4 million a second, against 4.2 to 4.6. We did not look for the cause.

## The searches

Millions a second. A trial that failed has what it acknowledged in brackets.

| | Opening burst | Trials, in order | Million parcels at the end |
| --- | --- | --- | --- |
| c356bd0 | 5.60 | 5.04 (4.66), 4.53 (4.13), 3.67, 4.08 (3.40), **3.87** | 176 |
| | 6.55 | 5.89 (4.56), **5.30**, 5.59 (4.80) | 165 |
| | 7.06 | 6.36 (4.90), 5.72 (5.74), 4.63 (3.06), 3.04, 3.75, 4.17, **4.40** | 212 |
| de323174 | 6.96 | 6.26 (4.58), 5.64 (4.34), 4.57, 5.07, **5.35** | 197 |
| | 7.89 | 7.10 (4.43), 6.39 (4.89), 5.18 (3.56), 3.40, 4.20, 4.66, **4.91** | 219 |
| | 8.42 | 7.58 (3.98), 6.82 (4.56), 5.52 (4.10), 3.62, 4.47, 4.97, **5.24** | 224 |

The new build's early trials took less than its last ones, which passed with a p99 under 0.7 s. We guess that they paid for merges that the burst had put off. So a short search depends on the order of its trials,
and only a long run at one rate would show what lasts.

## The bad day

One run, with 20 nodes of four workers on one core each, and 5 million parcels a node. Disks peaked at 2.7 times their calm size.

| | Longest gap in acknowledgements, s | Worst freshness, s |
| --- | --- | --- |
| Calm | 0.3 | 0.4 |
| A node stutters | 0.6 | 0.9 |
| A node stops for 4 s | 1.7 | 2.3 |
| Ten restarts | 0.4 to 0.8 | 0.9 to 2.2 |
| A disk is lost | 0.5 | 1.9 |
| The coordinator's is lost | 0.5 | 1.5 |
