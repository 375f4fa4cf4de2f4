# How is a recursion kept up to date?

## The problem

A carrier could not ask which trailer a parcel is in, through bags and pallets. `WITH RECURSIVE` was refused, except in queries about the catalog, where it was written out for up to 16 steps.
A change has to cost what it changes, in cyclic graphs too, and every operator, file and merge assumes that a time is one number.

## The options

| Option | Why not |
| --- | --- |
| Nested times, as in differential dataflow | They would change the chunk format, `since`, every merge and every reducer. |
| Repeat until quiet | It counts to infinity. With `0→1⇄2`, delete `0→1`: 1 and 2 support each other at ever greater depths. |
| Delete and derive again | It deletes a whole strongly connected component for one edge. |
| **Make depth a column, and settle depths in rising order** | Chosen. It allows only PostgreSQL's form, with one linear use of the recursive rows. Deep graphs are its weakness. |

A model in one process matched breadth-first search on 20,000 random spans of one to four ticks, and gave these for the deletion of one edge:

| Graph | Rows whose depth changes | Levels visited | Delete and derive again deletes |
| --- | --- | --- | --- |
| Random, 300,000 edges, 1,000 trials | mean 1, worst 98 | median 1, worst 10 | 94,045 (median of ten) |
| Two-way ring of 10,000, beside the root | 4,999 | 10,000 | 10,000 |

The ring's answer does not even change.

## What was built, and where it left the first design

**One arrangement, not several.** The design had an arrangement for each side of each join, to be cut to a common frontier after a failure. Instead, the sides that are made from the recursion's own rows are further
spines of one arrangement. Checkpoints, tails, moves, rewinds and shortages of memory then needed no change.

**No cut after a failure.** Key hashes that are ahead already hold what the span will give them. So a pass computes the whole recursion and lands it only where it is lacking. `layout.rs` is untouched.

**No new field in a stream.** A tick's iterations are numbered as stages beyond those of any plan, and a background round's as further passes. A stage summary has one more field, the least pending depth.

**A span's candidates are kept apart until it ends.** Pushed into the spine level by level, they would be thousands of batches that can't be merged before the commit, and each level would probe them all.

**`UNION ALL` is settled by depth too,** though it needs no reducer. Otherwise an old edge and a new one that never existed together could start a wave that its own retraction chases to the limit.
It also lets a count be judged once: most cycles double it, and it would overflow near level 63. That empties a view for up to a minute. Over 2³² copies is now an error row, which goes with the cycle.

**Waits are charged to nobody.** At the allowance's 2 ms a stage, 60 levels would use the period that all views share. A tick gives its recursions 256 exchanges or 200 ms, and they go on in the background.

**The limit is 4,000 levels.** The design had 1,000, which is under three years of days. We tried 10,000: on a machine at four times its cores, a cycle of two edges took 24 s to show.

**One-off queries** plan the step anew for each level, and its rows narrow the scans, so that ancestors are found by lookups. A step that reads no relation is compiled once.

## Measured

`benchmarks/reach.py`: what ten roots reach among 10 million random edges on 2.5 million nodes, with a hub at 1% of the edges' starts and ends. 10,000 changes a second are sent every 100 ms, for 10 s, and
breadth-first search checks the answers. `peers/dd`'s `reach` has the same graph and pace. Each ran twice, on eight cores, and not alternately.

| | Build, s | Oldest change to answer, ms: median / worst | CPU µs a change | MB |
| --- | --- | --- | --- | --- |
| Deltrie: three nodes of one worker, with copies, syncs and debug assertions | 3.9, 5.1 | 122 / 282, 171 / 264 | 64, 86 | 131, 141 in arrangements |
| Differential dataflow: three workers in one process, a release build | 2.9, 3.3 | 113 / 125, 113 / 127 | 36, 38 | 588, 581 resident |

The first 100 ms of each wait is the batch's. Deltrie's build starts from a loaded table, and the peer's includes making the edges. A release build of Deltrie was not measured.

Depth is the cost. On a machine at three to five times its cores, a view of 3,653 days took 2.6 s to build. A cycle under `UNION ALL` took 23 s to reach 4,000 levels and then be retracted.

## What failed

- Of a value's spellings (`1.0`, `1.00`), the first in batch order was to be kept. The recomputation test showed that this is not the least. Such candidates now have an ordered schema.
- `n < (SELECT max(...))` was refused at first: the plan for thresholds keeps the distinct bands of one side, which is a reducer within the loop. It is not used there.

## What is left

- A build is one pass, however large. Its batches go to disk, but a failure starts it again, and a lost shard with no checkpoint costs a whole build.
- A hub's edges are on one worker, and an outer side that could be spread is copied.
- A level of one join takes two exchanges even if the working rows already have the join's key. One would do, and the inner side could then be the rows themselves.
- A subquery that meets the recursive rows other than in equalities needs a reducer for each level, and is refused in a view.
