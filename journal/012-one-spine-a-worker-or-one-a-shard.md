# One spine a worker, or one a shard?

## The problem

A worker owns eight or more shards of each arrangement. With a spine for each, moving a shard is handing over a spine,
and the largest merge is smaller. With one spine for all, a tick makes one batch instead of many.

## The options

Both are in the benchmark (ed0923a): with `--spines`, each tick's batch is cut by place and every piece goes to its own
spine. Nanoseconds an update for a table and an index together, three alternating runs, on one core of a 32-core machine
shared with builds (load average 70 to 80).

    cargo bench -p trace --bench spine -- churn --updates 60000000 --spines 8
    cargo bench -p trace --bench spine -- churn --rows 2000000 --tick 500 --updates 2000000 --spines 8

| Spines | 23.4 million rows, ticks of 100,000 | 2 million rows, ticks of 500 | Peak over live bytes, large ticks |
| --- | --- | --- | --- |
| 1 | 140, 144, 143 | 175, 183, 178 | 1.68 |
| 8 | 152, 145, 143 | 276, 275, 286 | 1.66 |
| 64 | 154, 156, 157 | 868, 865, 853 | 1.64 |

## The choice

One spine a worker. It is no slower under full load, and much cheaper with the short ticks of a lightly loaded cluster.

Dropping a shard must then cut every batch and abandon the merges under way. That repacks only the chunks at the cuts,
since batches are in order of place, and abandoned merges keep what they have done.

## Wrong guesses

We expected smaller spines to lower the peak, by merging at different moments. Shards fill at the same rate, so they all
merge at once. Nor is a smaller merge needed for memory: one that frees its inputs adds under 5% (journal 014).
