# What should a long history cost a reducer or a join?

## The problem

A top-ten view with `retain`, and a restart, left a healthy cluster unable to recover. For each time in a key's history
the reducer went through all of the key's updates, in one step, so its worker was evicted, and then the next. Live ticks
also got slower, since each probe read the key's whole history to find its current rows.

The workers' simulation had thirty ticks, and counted no work. `recomputation/histories.rs` now runs each of its views
for 1,400 ticks with everything retained, rebuilds it halfway and at the end, and counts updates visited. On the old
operators, with a counter put in the reducer's inner loop, nine of the nineteen views failed:

| View | Rebuild after 700 ticks | After 1,400 | 100 ticks, first | Last | Longest step |
| --- | --- | --- | --- | --- | --- |
| A limit | 5,757,313 | 22,973,598 | 577,048 | 2,513,268 | 22,957,200 |
| Extremes | 4,902,146 | 19,577,023 | 694,825 | 1,994,361 | 5,856,052 |
| A self join | 67,472,795 | 268,935,004 | 899,000 | 1,819,000 | |

We had been looking only at reducers. Joins had both faults too: they paired every update of a key with every other.

## The choice

**Replay.** A key's rows are sorted once, and its updates are applied in order of time. A top keeps counts in a Fenwick
tree, and looks only at rows that changed, that an edge passed, or whose shown rank moved. An extreme keeps a heap. A join
pairs an update with the rows that the other side has at that time.

**No history where none is read.** A reducer's state now has its `since` at the last commit. That is not enough for a top,
whose winners are in its output ([025](025-must-a-top-store-its-winners-twice.md)), or for a join's inputs. Keeping all of
those twice would undo 025 for every view. So a second spine, with no history, is started only once the history is over
10 s long and probes have skipped four times the spine's size (`dataflow::probed`).

**A view that fails gives up its history.** It already did when it failed for memory. A count that had overflowed once
failed every rebuild for as long as it was retained.

## What failed, and what it costs

A join first replayed each portion of some 3,000 updates against each of the other side's. The test caught that this is
still quadratic: the self join went from 241,473 to 738,333. Blocks are now 250,000 updates, so the square returns only
for a single key with millions of updates on both sides.

One mechanism serves live ticks too, and is slower there for some reducers. These are CPU ms for 40 ticks of 20,000
insertions on one worker, best of three, with `dataflow` and `trace` optimised and Arrow as in a debug build. Both
versions ran at once on one core of a very busy machine. Runs on separate cores varied by a factor of two.

| Reducer | Rows a key, at the end | Before | After |
| --- | --- | --- | --- |
| Sum | 2 | 851 | 876 |
| Distinct | 2 | 825 | 676 |
| Maximum | 2 | 797 | 999 |
| Maximum | 400 | 2,341 | 2,827 |
| Top three | 2 | 929 | 1,078 |
| Top three | 400 | 2,447 | 2,294 |
