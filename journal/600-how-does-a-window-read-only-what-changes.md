# How does a window read only what changes?

## The problem

Views refused `lag` and every frame. A rank with no limit read its whole partition for each change. The aim: one changed row under `lag` costs
at most three times as much in a partition of 10 million as in one of 10,000.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| Read the partition, as `Reducer::Top` does | It misses the aim by construction. |
| A hierarchy of buckets of the sort key, made of joins and sums | One arrangement and one stage for each level. `ROWS` has no key to cut into buckets. |
| A summary of each chunk, for running sums | A row counts only if its count over all runs is positive, so summaries of runs don't add up. Nor do extremes. |
| **Seek in the ordered input, and keep a carry in the output** | Chosen. It stores the rows twice besides the view, and one worker has a whole partition. |

## The design

- Every function is an aggregate of a frame. `lag` is the last value of a frame of one row, `row_number` counts rows, and `dense_rank` counts groups.
- `trace::seek` bisects each run for a row, and extends a cursor either way. It stops for cold chunks, as probes do.
- A *stretch* grows until it has the frames of all rows that a change may affect. Margins are counted in the copies that are there at every time of the span.
  So one stretch serves a tick, a catch-up and a build.
- Each output row has a *carry*: the exact aggregates of all earlier rows. A running frame starts from the carry of the stretch's first row. Rows are answered
  again until one's carry is unchanged. So moving a row by three places costs a few rows, even under a running sum.
- A frame that ends at `UNBOUNDED FOLLOWING` reads its partition. Reversing its order would need a second operator, and the two could number equal rows differently.

## Results

`python -m benchmarks.windows --changes 400`, at about 296c5c9c. Three nodes of one worker shared one core of an overloaded machine. A change is one `INSERT` and one
lookup in the view. The figure is the CPU of all three nodes, in three turns. DuckDB checked each view.

| Function | Where | ms, 10,000 rows | ms, 10 million | Load, µs a row | Stored, MB |
| --- | --- | --- | --- | --- | --- |
| None | Anywhere | 5.9, 5.2, 6.2 | 5.6, 4.9, 5.3 | 0.23 | 54 |
| `lag` | Anywhere | 6.8, 6.4, 7.9 | 7.6, 7.0, 7.6 | 0.90 | 120 |
| `sum`, `ROWS 10 PRECEDING` | Anywhere | 6.1, 6.3, 6.3 | 10.4, 10.2, 8.3 | 1.57 | 123 |
| Running `sum` | At the end | 7.0, 6.6, 7.1 | 6.8, 7.6, 7.1 | 2.14 | 285 |

By the medians `lag` costs 1.1 times as much. Most of each figure is the tick. Less the first line it is 0.9 against 2.3 ms, or 2.5 times, and those differences are
about as large as the noise.

## Many small partitions

A million rows in ten steps, over 100,000 uneven keys, in CPU µs a row. Each is one run, checked against DuckDB. A plain copy took 0.5 to 0.6.

| View | `Reducer::Top` | The window, at first |
| --- | --- | --- |
| `lag` | | 9.4 |
| Running `sum` | | 13.9 |
| `row_number`, new rows last | 1.6 | 9.5 |
| `row_number`, new rows first | 6.4 | 35.9 |

We had moved ranks to the window, and expected no loss. It was nearly six times slower here, so **ranks with no other function beside them stay on `Reducer::Top`**.
A profile was mostly allocation, as in keys that are answered one by one. An extension stopped at the nearest end of any run, even one that had no more of the key.
It no longer does, and a first stretch reads 32 more updates. With both, a development build took 6.2 for `lag` and 10.2 for the sum. Seeking many keys together,
as probes do, is the next thing to try.

## The rest of the work

- **Percentiles and modes** keep each group's distinct values in order, and read them once in a tick in which the group changes. As window functions they
  would have renumbered half the group for each change. A position that is carried from tick to tick would be cheaper for large groups, and was not built.
- **`SESSION`** is `lag`, a running `max` and a whole-partition `max`. Nexmark's q11 took 2.0 µs an event on 300,000 events, and all 22 queries equalled DuckDB.
- **A `RANGE` of months** does not rise with its rows: 30 March 23:00 less a month is later than 31 March 01:00 less a month. Bisection needs a bound that does.
  So each has an *envelope* of 31 days a month, which decides what is read.

## Against PostgreSQL

About 12,500 random queries ran, of an aim of 100,000, mostly before ranks went back to `Reducer::Top`. One had wrong rows: `mode` counted `1` and `1.000` apart. It now counts by the sort key.
About ten `CREATE`s got SQLSTATE 40003 because their cluster was unavailable. The machine's load was over 200, and we did not look further.

## Wrong guesses

- We expected a large append to be answered a stretch at a time. New rows are no margin, since they are not there at every time, so a tick's consecutive new
  rows are in memory together. On a node of 320 MiB, batches of 50,000 wide rows got "memory is full". Batches of 10,000 peak at 236 MiB.
