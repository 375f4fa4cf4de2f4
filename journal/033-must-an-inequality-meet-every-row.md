# Must an inequality meet every row?

## The problem

Our one join pairs rows that have equal keys, and tests the rest afterwards. That is right for any condition, but its work
need not follow its effect. `benchmarks.work` retracts one row a tick, and showed it for four common queries.

| Query | What a plain join does |
| --- | --- |
| `v > (SELECT avg(v) FROM t)` | The average moves at each change, so every row is tested twice. |
| The same, correlated by a group | So is every row of the group. |
| `v >= ALL (SELECT v FROM t)` | The view is built from all pairs, and a change meets every row. |
| `b.v > a.v AND b.v <= a.v + 2` | The same, under one key. |

## The options

1. **The plain join**, which is at fc06521, and for the correlated query at f42cce0.
2. **Rewrite each to joins on equalities**, with no new operator.
   - *Bands* (`maintain/threshold.rs`). Rows are arranged by the first 24 bits of their value as a float. Only the
     threshold's own band is tested, and the other bands are decided again when it leaves that band.
   - *Extremes* (`tree/witness.rs`). Some row is greater if the greatest is, and some row differs if the least or the
     greatest does. What is left is a threshold.
   - *Cells* (`maintain/range.rs`). A range of a fixed width touches at most two cells of that width.
3. **Arrangements in the order of their values**, and a join that reads a range. Not built: batches are sorted and
   sharded by a hash, so every layer would change.

Median milliseconds from a write to a read that shows it, in three turns, on three nodes that shared a busy machine. A
tick with no work took about 11. The second option is at 971f508.

    python -m benchmarks.work --each threshold correlated all range --sizes ...

| Query | Plain, 10,000 rows | Plain, more rows | Rewritten, 10,000 | Rewritten, 10 million |
| --- | --- | --- | --- | --- |
| threshold | 11, 10, 10 | 204, 199, 195 at 1 million | 15, 16, 18 | 16, 14, 17 |
| correlated | 13, 10, 11 | 146, 157, 199 at 1 million | 15, 17, 16 | 16, 14, 15 |
| all | 23, 30, 35 | 54, 61, 70 at 30,000 | 15, 19, 20 | 19, 17, 16 |
| range | 25, 20, 15 | 31, 27, 29 at 30,000 | 12, 12, 12 | 9, 10, 12 |

We did not try the last two plain on more rows, since building them is quadratic.

## The choice

The second, always. The planner can't know a group's size, and a constant factor is a smaller harm than a view that never
catches up. The factor is real where groups are small. Bands store 13 bytes a row where the plain join stored 4. TPC-H's
q20 grew from 14 MB to 64 MB. Its q21, which asks for another supplier among at most seven items of an order, went from
4.4 to 12.2 µs of CPU an update, and from about 80 MB to 435 MB.

## What is left

- Which bands have rows can't be told from their counts, since a row retracted early may cancel another row's count. So
  over a bag, each row's presence is kept for both signs, which is most of those 13 bytes.
- Values that are large and close fall into few bands. A band of today's timestamps is three days wide.
- Text is not banded, and a range whose width is in a column has no cells. Those joins still meet the whole other side.
