# What did TPC-H, Nexmark and one changed row cost an earlier engine?

These are the first full runs of the three benchmarks of SQL. Tops, `DISTINCT` counts, wide rows and the pace of ticks have all changed since
([410](410-how-does-a-top-read-only-its-first-rows.md), [513](513-how-do-a-groups-aggregates-come-together.md), [580](580-how-often-is-a-byte-of-text-copied.md),
[510](510-who-waits-for-a-tick.md)), so the figures are kept here and not in [the manual](../docs/results.md). Nexmark's q11 did not run yet.

## The runs

Three benchmarks start a real cluster, feed it over Flight, and check its answers. [benchmarks.md](../docs/results.md) has
the main job. After [setting up](../benchmarks/README.md):

```sh
cargo install nexmark --version 0.2.0 --features bin --root target/tools
python -m benchmarks.tpch
python -m benchmarks.nexmark
python -m benchmarks.work
```

The figures are from one run of each at 971f508, on three nodes of one worker each, with three copies and syncs on. The
nodes shared 20 cores with builds and tests, at a load average of 110 to 160, so rates are rough and CPU times are the
better guide. A rate counts from the first batch sent until the view shows the last. CPU is that of all three nodes,
and includes writing the tables. *Stored* is what the view and the arrangements behind it hold, without the tables.

## TPC-H

At scale factor 1 the tables hold 8,661,245 rows, from the `tpchgen` crate, in 552 MB. All but `partsupp` have their
primary keys. Each query is created alone on the full tables. Then a 20th of the rows of every large table that it reads
is deleted, and put back. It must equal DuckDB at all three points: exactly, or to nine digits where DuckDB gives a float.

| View | Built in, s | Stored, MB | Updates | Updates a second | CPU µs an update |
| --- | --- | --- | --- | --- | --- |
| q1 | 0.8 | 0 | 599,376 | 344,960 | 2.9 |
| q2 | 0.8 | 34 | 100,716 | 226,046 | 3.6 |
| q3 | 0.9 | 26 | 764,534 | 452,170 | 3.2 |
| q4 | 0.9 | 15 | 749,652 | 293,560 | 3.9 |
| q5 | 1.7 | 62 | 765,570 | 343,910 | 3.3 |
| q6 | 0.6 | 0 | 599,376 | 364,244 | 4.0 |
| q7 | 0.7 | 26 | 765,570 | 369,827 | 3.9 |
| q8 | 1.5 | 77 | 785,460 | 259,868 | 4.8 |
| q9 | 2.1 | 94 | 850,368 | 313,791 | 4.2 |
| q10 | 1.1 | 93 | 764,534 | 215,882 | 5.2 |
| q11 | 0.5 | 9 | 80,826 | 245,041 | 3.6 |
| q12 | 0.9 | 0 | 749,652 | 406,597 | 2.8 |
| q13 | 1.1 | 9 | 165,158 | 242,581 | 5.0 |
| q14 | 0.5 | 0 | 619,266 | 351,361 | 3.1 |
| q15 | 0.7 | 4 | 600,412 | 309,199 | 3.7 |
| q16 | 0.5 | 14 | 100,716 | 259,240 | 4.2 |
| q17 | 1.6 | 24 | 619,266 | 381,215 | 4.1 |
| q18 | 2.5 | 185 | 764,534 | 295,192 | 9.5 |
| q19 | 0.7 | 1 | 619,266 | 306,448 | 4.4 |
| q20 | 1.7 | 64 | 700,092 | 366,573 | 4.9 |
| q21 | 5.3 | 435 | 750,688 | 120,371 | 12.2 |
| q22 | 0.6 | 2 | 165,158 | 304,352 | 3.1 |

Most of each rate is the cost of writing wide upsert tables, which q6 shows nearly alone. An earlier run, at f42cce0,
gave 142,000 to 411,000 updates a second. q21 pays for the levels of `min` and `max`
([033](033-must-an-inequality-meet-every-row.md)), and q18 joins all orders before it keeps the few large ones.

Then all 22 are created together, and store 2,532 MB with the tables. In each round every table has a 100th of its rows
deleted, another updated, and the last round's deletions put back; `nation` and `region` have one row of each. All 22
equalled DuckDB after the load and after every round. The three processes peaked at 3,352 MB between them.

| Round | Updates | Seconds | CPU seconds | Answers |
| --- | --- | --- | --- | --- |
| 1 | 259,372 | 2.3 | 4.2 | all equal |
| 2 | 346,319 | 3.4 | 7.3 | all equal |
| 3 | 346,416 | 5.5 | 11.0 | all equal |
| 4 | 346,547 | 5.6 | 9.1 | all equal |
| 5 | 345,893 | 7.3 | 9.3 | all equal |

`tests/queries/test_tpch.py` does the same at scale factor 0.01.

## Nexmark

Each query takes 2 million events of the `nexmark` crate into empty tables, and must then equal DuckDB. The queries are
in [`nexmark.sql`](../benchmarks/nexmark.sql). There are no watermarks: a window stays open, and its rows stay stored.

| View | Events a second | CPU µs an event | Stored, MB | Rows |
| --- | --- | --- | --- | --- |
| q0 | 557,452 | 1.9 | 144 | 1,840,000 |
| q1 | 754,443 | 1.4 | 146 | 1,840,000 |
| q2 | 677,600 | 1.4 | 0 | 14,407 |
| q3 | 705,564 | 1.5 | 0 | 12,374 |
| q4 | 548,684 | 2.4 | 43 | 5 |
| q5 | 602,514 | 2.0 | 6 | 121 |
| q6 | 465,565 | 2.7 | 67 | 20,166 |
| q7 | 536,714 | 2.6 | 173 | 21 |
| q8 | 715,941 | 1.4 | 3 | 16,812 |
| q9 | 397,019 | 4.4 | 894 | 111,934 |
| q10 | 670,714 | 1.8 | 149 | 1,840,000 |
| q13 | 624,719 | 1.6 | 46 | 1,840,000 |
| q14 | 686,908 | 1.5 | 42 | 522,280 |
| q15 | 393,774 | 3.4 | 5 | 1 |
| q16 | 82,523 | 16.6 | 75 | 10,004 |
| q17 | 407,110 | 3.3 | 89 | 119,958 |
| q18 | 293,346 | 5.6 | 1286 | 586,180 |
| q19 | 181,545 | 7.3 | 1482 | 883,005 |
| q20 | 574,750 | 1.9 | 212 | 359,443 |
| q21 | 543,161 | 2.2 | 35 | 1,754,720 |
| q22 | 565,851 | 1.8 | 40 | 1,840,000 |

q9, q18 and q19 keep the top rows of small groups, and stored each row up to six times. At dd58fca they store it once, besides
the view: 212, 324 and 361 MB ([410](410-how-does-a-top-read-only-its-first-rows.md)).
q16 has eight `count(DISTINCT ...)`, each with an arrangement.

| Query | What it lacks |
| --- | --- |
| q6 | It runs as a view of each seller's current average, by a rank. |
| q10 | It runs as a view. There is no sink to files. |
| q12 | Does not run: a row does not know when it was processed, so there are no windows of processing time. |
| q13 | It runs as a plain join, with a series for the side input. There is no join as of processing time. |
| q14 | It runs with `length` and `replace` in the place of its user-defined function. |

## Does the work follow the change?

One group holds the numbers from 0 up. Its greatest row is retracted, one in each tick, and the view is read and checked
after each. There are three turns of 300. `count` shows what a tick and a read cost with nearly no work to do.
The queries are in [`work.py`](../benchmarks/work.py).

| View | Rows | Stored, MB | Median ms from write to read | CPU ms of all nodes |
| --- | --- | --- | --- | --- |
| count | 10,000 | 0 | 12.5, 12.2, 12.0 | 8.1, 7.8, 7.7 |
| count | 10,000,000 | 0 | 11.2, 10.6, 10.2 | 8.9, 8.1, 7.5 |
| max | 10,000 | 0 | 11.0, 9.3, 9.2 | 10.7, 8.7, 9.2 |
| max | 10,000,000 | 47 | 14.9, 14.9, 15.1 | 11.7, 10.9, 11.5 |
| top-10 | 10,000 | 0 | 13.9, 15.9, 16.1 | 11.9, 13.3, 13.3 |
| top-10 | 10,000,000 | 50 | 16.1, 14.9, 12.0 | 13.1, 12.8, 13.1 |
| rank | 10,000 | 0 | 11.8, 12.7, 9.8 | 11.0, 9.4, 10.0 |
| rank | 10,000,000 | 48 | 12.6, 14.6, 14.1 | 11.0, 11.4, 11.6 |
| distinct | 10,000 | 0 | 12.0, 11.8, 13.5 | 10.9, 11.2, 10.9 |
| distinct | 10,000,000 | 92 | 13.1, 12.3, 15.8 | 9.5, 9.3, 10.3 |
| not-in | 10,000 | 0 | 14.4, 15.7, 13.8 | 8.7, 9.2, 9.1 |
| not-in | 10,000,000 | 168 | 10.8, 14.4, 11.7 | 8.1, 8.5, 8.6 |
| left-join | 10,000 | 0 | 12.0, 13.7, 12.1 | 8.7, 9.7, 9.1 |
| left-join | 10,000,000 | 214 | 12.7, 13.7, 14.1 | 8.9, 8.8, 8.4 |
| threshold | 10,000 | 0 | 15.1, 15.6, 18.0 | 11.5, 11.5, 13.2 |
| threshold | 10,000,000 | 134 | 16.1, 14.2, 16.7 | 10.4, 11.0, 12.7 |
| correlated | 10,000 | 0 | 15.3, 17.0, 15.6 | 12.1, 12.8, 12.4 |
| correlated | 10,000,000 | 134 | 15.8, 13.8, 14.8 | 12.0, 10.5, 11.6 |
| all | 10,000 | 1 | 14.9, 19.1, 20.2 | 12.1, 13.4, 15.1 |
| all | 10,000,000 | 166 | 18.8, 17.1, 16.2 | 12.8, 12.4, 13.1 |
| range | 10,000 | 0 | 12.3, 12.1, 11.8 | 10.0, 10.1, 10.2 |
| range | 10,000,000 | 225 | 9.3, 10.3, 11.9 | 9.3, 10.5, 11.5 |

With 100 retractions in each tick (`--each count max --step 100 --ticks 30`):

| View | Rows | Stored, MB | Median ms from write to read | CPU ms of all nodes |
| --- | --- | --- | --- | --- |
| count | 10,000 | 0 | 14.5, 12.9, 14.1 | 11.7, 12.0, 12.0 |
| count | 10,000,000 | 0 | 16.0, 12.4, 14.4 | 11.7, 11.7, 11.7 |
| max | 10,000 | 0 | 18.6, 18.2, 18.7 | 14.0, 14.7, 15.0 |
| max | 10,000,000 | 47 | 23.3, 17.2, 19.1 | 17.3, 17.3, 19.3 |

Retracting the maximum of 10 million rows takes 1.2 times the CPU that it does of 10,000, and 1.5 times as long. Less
the CPU of `count`, it is 1.9 times, and 2.4 times with 100 in a tick.
