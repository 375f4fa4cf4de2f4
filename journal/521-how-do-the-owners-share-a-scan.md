# How do the owners share a scan?

## The problem

Over 20 million rows on four cores, a filter ran at 0.07 of DuckDB and a `GROUP BY` at 0.05. The aim is 0.75. Each owner merged its runs on one thread, and sent every row to the query's node, which
cast each to a decimal to multiply it by its count.

## The design

**A summary is optional.** Owners send partial aggregates or their first rows, and the query aggregates or sorts those again. So a summary can be cut short at 2 MiB, a transaction's own writes need no
special case, and its keys may even be finer than SQL's equality.

**Runs are merged only where that can matter.**

| The piece and the query | What is read |
| --- | --- |
| Counts and sums that can't fail, or any summary of a piece without retractions | Each run by itself |
| A filter that keeps under an eighth, or a ranking that has found its bound | The tested columns of each run. Only the updates that pass are merged. |
| The check for negative counts, in a piece without retractions | Nothing |
| All else | The merged runs, as before, but on all cores |

We weighed collecting the hashes of the rows that pass, and probing those. To pick the updates out keeps them in order, and costs no search.

**Giving way.** A thread of lower priority would starve on a machine that others keep busy. So a scan's thread waits between its 5 ms steps, for about 50 ms at most, while workers need the cores.

## What each step gave

CPU ms, on a busy machine, with DuckDB's beside them. "After updates" is after 113,000 rows were changed.

| | Before | Summaries, sifting and threads | Packed keys, one equality first, sifting by the bound | DuckDB |
| --- | --- | --- | --- | --- |
| The filter | 220 | 80 | 50 | 38 to 49 |
| `GROUP BY` of two small columns | 2,200 | 330 | 170 | 139 to 168 |
| `ORDER BY` with `LIMIT 10` | | 80 | 60 | 93 to 103 |
| The same, after updates | | 580 | 270 | 87 to 112 |
| `min`, `max` and a sum of floats, after updates | | 820 | 600 | 118 to 137 |
| `sum(weight_g * 2)`, after updates | | 430 | 450 | 72 to 80 |
| A group for each customer | | 800 | 820 | 320 to 411 |

The first column is from a quiet machine. There, by the clock, the filter is now at **0.56** of DuckDB and the `GROUP BY` at **0.56**, so the aim is missed.

## What we guessed wrong, and what is left

- We took DataFusion's table of groups to be good enough. It was 58% of the `GROUP BY`.
- Two of nine runs of the filter on the quiet machine took 200 ms, and not 25, and the `GROUP BY` used three cores of four. Scans then gave way to any busy worker, also one that was only merging after the load.
  They now do so only while a tick is open. That is our guess at the cause, and the change has not been measured.
- Arithmetic can overflow, so a sum of a product must merge runs that have retractions. So must `min` and `max`.
- With many groups a summary saves nothing, and the last aggregate runs on one core.
