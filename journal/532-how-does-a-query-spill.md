# How does a query spill?

A node of 512 MiB could sort two million short rows, and then failed the query. Its tables could by then be any size.

## Two counts

A query's memory is counted by the allocator, which refuses the block that is too much. By then it is too late to spill. DataFusion's operators keep estimates of their own, and spill when
their pool refuses them. We had given them a pool with no limit, since those estimates miss much.

| Option | |
| --- | --- |
| One of DataFusion's pools, with a limit | It also refuses operators that can't spill, by estimates that are often double. Queries that ran before would fail. Not built. |
| **A pool that refuses only where the answer is to spill** | The allocator's count stays the limit. |

So it never refuses an operator that holds nothing, nor one that is in the middle of spilling, nor any while the disk has no room. The files are the node's scratch files, through DataFusion's
factory. That gave checksums, the count in `disk_bytes` and the cleaning at a start for nothing.

## Joins

DataFusion's hash join does not spill. Its merge join does, but the plan would have to choose it before any size is known. So we read the held side first, and deal both sides out among 16 files only
if it does not fit. Each pair then goes to DataFusion's own join, so no kind of join is written twice.

## What we tested, and what it found

With a temporary switch, every operator was refused once, however small. The random queries against PostgreSQL, those against DuckDB and TPC-H then gave no wrong answer in 43 tests. One failed with 53200, we think
as the switch refused a grouping that had no group yet.

An earlier run with a limit of 64 bytes met an internal error in the join of nested loops. With a disk it falls back to running its input a second time, which our inputs don't allow. It now gets no disk. Nor do
groupings with aggregates whose partial states we have never merged.

## A query that never ends

It used to fail within seconds, and would now have filled the disk. Queries get 16 times what is stored, as views do. We first allowed `--memory` besides, and our own tests of generated rows
met that at once. It is twice `--memory` now.

## The thresholds that were left

There were ten marks in memory. Several were within a few percent of each other, and their order had mattered only while tables filled memory. There are seven now. We also joined the marks at 66% and 70%, and took
that back: inserts that have stopped go on only below 69%, so the allocator must give freed memory back before that.

We did not take out the sparing of views' ordinary steps, or the handling of shards that don't fit. A node whose disk is full can't spill, and rows of over 2 MiB never do, so both still have cases.
