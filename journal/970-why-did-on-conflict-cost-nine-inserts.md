# Why did `ON CONFLICT` cost nine inserts?

A thousand rows with `ON CONFLICT` took 66 to 69 µs of CPU each in a release build, and those of a plain `INSERT` 7 to 8. PostgreSQL took 19 and 15. In a profile, 77% was on the thread
of the statement: it parsed every cell, bound the statement three times (to prepare, to find its keys, and to run), and planned a window and a join.

## Options

| | For | Against |
| --- | --- | --- |
| A program for each row, run by its owner, as for one key ([journal 320](320-who-decides-a-write-by-key.md)) | No lock, and one tick | Every writer waits while programs run, a cell at a time. One row's failure must undo the others, on other nodes. A transaction still needs the other way. Not built. |
| Give the plan its rows as a batch | Any clause works | It still plans a window and a join for each statement, and the keys are no longer literals that make a lookup. Not built. |
| **Bind the first row, and evaluate the clause by columns** | The lock, the lookup and the commit are those that exist | A second tick, for the lock |

No stored row may change twice in one statement. So every expression sees a row as it was before, and all rows can be evaluated at once. One pass over the rows then gives PostgreSQL's rule exactly: a
key may come again if its earlier rows failed the `WHERE`. The plan refuses that if a later one passes. Whatever the columns can't do goes to the plan, with nothing written: a subquery, a new key, a
cell that is no plain constant, or a proposed row that the table refuses.

## Measured

    python -m benchmarks.conflicts --nodes 1 --workers 4

Development builds, on three cores of a machine whose load was about 90. CPU µs a row, three runs each.

| | Plain | New keys | Existing keys |
| --- | --- | --- | --- |
| Literals, before | 7.3, 8.7, 6.7 | 55, 73, 69 | 66, 71, 74 |
| Literals, after | 6.5, 8.5, 10.0 | 15.3, 13.2, 22.7 | 19.5, 17.0, 22.0 |
| Again, partly under a profiler | 6.0, 8.0, 6.5 | 21.3, 14.5, 16.3 | 25.5, 17.1, 20.4 |
| Parameters, before | 10.7, 14.0, 13.3 | 65, 70, 75 | 60, 71, 67 |
| Parameters, after | 11.0, 11.8, 10.8 | 18.3, 20.5, 18.3 | 19.8, 22.3, 22.2 |

The aim was twice a plain `INSERT`. By the medians of the first runs, parameters take 1.7 and 2.0 times. **Literals miss it**, at 1.8 and 2.3, and 2.5 and 3.1 in the second runs. No symbol of ours is over 3% of what is
left. It is the tick for the lock and the lookup, with their switches between threads. An `INSERT` that overwrites every column and returns nothing could skip both, if it is alone in its transaction.

We first sent only eight rows or more this way, as for plain inserts. Two is better: the columns cost less than a plan at any size, and the random testers then draw them from tables with few keys.
