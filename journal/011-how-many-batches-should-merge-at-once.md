# How many batches should merge at once?

## The problem

A wider merge rewrites each update fewer times, but leaves more batches for every probe to search, and gives each input
a shorter stretch of each window.

## The options

A table and an index by route hold 23.4 million rows each. They take 60 million updates of the steady mix in ticks of
100,000, and each tick probes 100 keys of both. Nanoseconds an update are for both together, sorting included. Three
alternating runs, on one core of a 32-core machine shared with builds (load average 60 to 100).

    cargo bench -p trace --bench spine -- churn --updates 60000000

| Fan-in | Commit | Rewrites an update | Most batches | Merging, first run | Probing, first run | All |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 262aada | 5.39 | 8 | 106 | 20 | 169, 162, 164 |
| 4 | fc83c74 | 3.57 | 13 | 76 | 23 | 141, 141, 145 |
| 8 | ed0923a | 2.95 | 19 | 68 | 25 | 136, 139, 146 |
| 16 | 3bd3a67 | 2.57 | 31 | 70 | 35 | 147, 143, 154 |

Stored bytes peaked at 1.67 to 1.70 times the live size for all four. An earlier series on slower code and a busier
machine gave 256 to 265 for 8, 244 to 294 for 4, 316 to 329 for 2, 255 to 354 for 16, and 274 to 372 for 32.

## The choice

Eight. Four is level with it within the noise, and would be the better choice for a job that probes more than this one.

## Wrong guesses

We expected binary merging to rewrite each update eleven times and to lose by far. It rewrites it 5.4 times. Under churn
the upper levels never form: the merge of everything, which garbage sets off, comes first. That merge is about two of the
rewrites at any fan-in, which is why going wider than eight gains nothing.
