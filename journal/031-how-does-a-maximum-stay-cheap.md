# How does a maximum stay cheap?

## The problem

When the maximum is retracted, the next must be found. An arrangement is sorted by a hash of its key and read a key at a
time, so a plain reducer reads the whole group, on one worker. A group of 10 million may cost at most three times what
one of 10,000 does. `LIMIT` and ranks have the same problem.

## The options

Only the third was built. The others were compared by counting rows.

1. **One reducer.** It reads 10 million rows, or 10,000.
2. **Two levels**, with 4,096 buckets. A change reads 2,400 + 4,096 rows, or 2 + 3,700. Many changes in one tick read
   most of the large group.
3. **Three levels**, with 65,536 and 256 buckets. A change reads 153 + 256 + 256 rows, or 1 + 39 + 256. The buckets spread
   a hot group over all workers, and no new operator is needed.

## The measurement

At 971f508, on three nodes that shared a busy machine: CPU milliseconds of all nodes for one tick and one read, in three
turns. `count` is the same with nearly no work to do.

    python -m benchmarks.work --each count max [--step 100 --ticks 30]

| Retractions in a tick | Rows | `count` | `max` | Difference of the means |
| --- | --- | --- | --- | --- |
| 1 | 10,000 | 8.1, 7.8, 7.7 | 10.7, 8.7, 9.2 | 1.7 |
| 1 | 10,000,000 | 8.9, 8.1, 7.5 | 11.7, 10.9, 11.5 | 3.2 |
| 100 | 10,000 | 11.7, 12.0, 12.0 | 14.0, 14.7, 15.0 | 2.7 |
| 100 | 10,000,000 | 11.7, 11.7, 11.7 | 17.3, 17.3, 19.3 | 6.3 |

The large group costs 1.2 times as much in all, and 1.9 to 2.4 times without the tick. Counting rows predicts 2.2.

## Its cost

Each level keeps its input and its output. In a large group only the first input is large: 47 MB for 10 million rows. In
small groups nearly every row wins its bucket, so it is stored up to six times. Nexmark's q19, the top ten bids of each
auction, stores 1,482 MB for 1.84 million bids, of which a plain copy of most columns (q0) takes 144 MB. The planner can't
tell the two cases apart. A reducer that splits only the groups that have grown large would fix that, and is not built.
