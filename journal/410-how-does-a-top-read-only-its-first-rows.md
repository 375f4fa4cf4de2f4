# How does a top read only its first rows?

## The problem

A key's values were in the order of their hashes, so `min`, `max` and top-k read a changed key whole. Three levels of buckets
([031](031-how-does-a-maximum-stay-cheap.md)) bounded that, at two prices. Small groups were stored and reduced three times over. And
with a limit of 100, two rows in three of a table of ten million won their first bucket, so most changes read 25,600 rows at the second level.

## The options

The first four were prototypes, and their gains are for Nexmark.

1. **One level, still by hash.** It gained little.
2. **One level in SQL's order, reading each key's front.** q9 2.9x, q18 2.2x and q19 2.7x with option 3, in 39 to 48% fewer bytes. A hot group
   lands on one worker.
3. **Let a top's output be the view, and drop the count beside a lone extreme.** The second half changes which groups have a row while counts are negative.
4. **Sixteen fixed buckets for a query without groups.** It leaves `GROUP BY status` on three workers, and the planner can't tell that from small groups.
5. **An ordered arrangement with no reducer, and the top as a source of flows.** Chosen. An arrangement without a reducer already spreads its hot
   keys, and a view's layout already records how its inputs were spread, so recovery needed no change. The first rows of each salt meet in a
   second ordered arrangement, which is empty while no key is hot. The top stores no output, which gives the first half of option 3 for nothing.

A front is whatever prefix fills the ranks at every time of the span, so the ranker of [reduce/top.rs](../crates/dataflow/src/reduce/top.rs) serves
unchanged for offsets, ties, builds and catching up. It and `string_agg` no longer sort. The reducer for extremes is gone, and so is the state of losers
([025](025-must-a-top-store-its-winners-twice.md)), so `OFFSET` without `LIMIT` now stores its rows once more.

## The measurement

922d3b3 against dd58fca, side by side, each on three nodes of one worker. The machine was overloaded, and other changes lie between the two, so q0 and `count` are there as
controls. The figures are CPU µs of all nodes for an event, with ingest. Every answer equalled DuckDB's.

    python -m benchmarks.nexmark --each q0 q9 q18 q19

| | Before | After | Stored before, MB | After |
| --- | --- | --- | --- | --- |
| q0, a plain copy | 2.8, 2.9 | 2.9, 2.0 | 143 | 143 |
| q9 | 5.6, 6.2 | 2.6, 2.6 | 544 | 212 |
| q18 | 7.3, 7.8 | 3.6, 3.8 | 765 | 324 |
| q19 | 6.8, 7.9 | 3.2, 3.1 | 979 | 361 |

That is 2.0 to 2.3 times, where the aim was 2.5. Most of what is left is what q0 costs too.

Two million random rows, inserted 50,000 at a time, once each. Before, and then after:

| Groups | `count` | `max` | `min` and `max` | Both, of three columns | `max` of a URL | Top ten |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1.1, 1.2 | 3.9, 1.6 | 4.5, 1.8 | 6.4, 4.3 | 5.3, 2.7 | 8.9, 1.8 |
| 5,000 | 1.4, 1.3 | 5.3, 2.7 | 6.4, 3.6 | 10.4, 9.4 | 8.9, 3.5 | 8.2, 2.5 |
| 500,000 | 1.8, 2.1 | 4.8, 3.4 | 5.8, 5.0 | **7.9, 12.9** | 7.9, 4.7 | 4.5, 2.6 |

A top hundred of ten million rows was offered 50,000 upserts a second. 922d3b3 took 9,761 and was up to 7.8 s stale. 81786e5 took them all, and was
at most 0.16 s stale, with each worker at 9% of a core.

## Its costs

- **Each extreme has its own order,** and so its own arrangement. Six of them over groups of four rows cost 1.6 times what they did. A `min`
  and a `max` of one column could share, if a key could be read from its end. That is not built.
- **Extremes of several columns first take the distinct rows.** A negative row cancels only one that is equal in all those columns, and
  parting the columns first would change that.
- **Retractions gather at the front of a queue,** long before they are a large part of the spine. So an ordered spine merges once reads have passed over four times its
  size. By counting, a tick then costs about the square root of the spine's rows times its own retractions. History that is still held can't cancel.
- **The memory that a very large limit takes while it is ranked** is not counted against its view when a node chooses which to empty.

## Wrong guesses

- We thought that hot groups would need reducers that can be spread, with new cases in recovery. Taking the reducer out was less code.
- A sort first went by the leading bits of a text's first sixteen bytes, and compared rows for the rest. URLs share those bytes, so in 5,000 groups `max`
  took 12.7 µs beside the buckets' 11.6. The bits now come from after the prefix that a window's texts have in common.
