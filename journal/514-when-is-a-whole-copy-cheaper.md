# When is a whole copy cheaper?

## The problem

By [024](024-what-should-a-joins-input-keep.md), the second join on a key made a whole copy of its input. With 31 joins that each want a few rows, every view then read
all the rows of each changed key, and dropped nearly all. A second join that needed one more column copied all the text too.

## What we did

- **Narrow copies are made until together they would cost more than a whole one.** That is the rule for renting or buying. The copies of one key cost
  about two whole ones at most, as before. Copies whose filters exclude each other count once, as the widest of them. Widths are guessed from types.
- **Equal probes of one stage are made once.** This serves views that do share a copy, such as an index.
- **Arrangements that a tick did not change are looked at ten times a second,** and not in every tick.

## What it gained

`python -m benchmarks.everyday --nodes 4`, on four pinned cores of a busy machine, one run each. The CPU is that of an insert of 100 rows, with its connection.

| 31 joins | CPU before, ms | After | Stored MB before | After |
| --- | --- | --- | --- | --- |
| Filtered by value | 235 | 80 | 37 | 1 |
| Filtered by range | 270 | 76 | 37 | 1 |
| On an index | 257 | 142 | 37 | 38 |

To load the large table cost about 15% more in that run, and no more in a later one. Each copy has its own filter to run.

With 300 views, a row for a table that has none costs 21 ms of CPU, where it cost 39, and 10 with no views. A row for their table costs 66 ms, where it
cost 100. So views that don't change are not yet free: every tick still enters each, and runs the filter of each that reads a changed table.

## What the tests showed

A view is planned again on every node, from the offers that it accepted. At first the choice to widen was made in the middle of lowering. A view with two joins on one key
then widened one, and other nodes gave the whole copy to both. The random queries found it before it landed. Now the view is lowered again with the whole copy on offer.
