# What does a wide row cost, and what does an upsert?

## The problem

Change capture gives 30 columns, most of them text, and often as upserts. The aims were twice c356bd0's rate for those, and upserts at 0.8 of the signed rate. **Both were missed.**
`deltrie bench larchmont` now has `--format wide` and `--upserts`, and checks every column. The method is that of [entry 500](500-what-is-left-in-the-cost-of-an-update.md).

A short run with 1.5 million rows of 456 bytes took 6.3 µs a change at 72e08a1. Page faults were about 30% of that, copies and checksums 30%, and sorts and merges 40%. So most of it follows the bytes.

## A correction stores its unchanged columns once

Most updates are halves of a correction, which are neighbours in a chunk, and differ in a few columns. The trie already had a layer with one entry a key. Now any lane of the value
that is the same throughout each key of a chunk may move there (`trace::chunk::layering`). One bit in the lane's header says so, and older chunks read as they did.
It is done only if 16 lanes move, so narrow rows are stored as before.

| One run each, in turn | 72e08a1 | With the layers, and entry 500's changes |
| --- | --- | --- |
| Signed: µs a change | 5.27 | 4.23 |
| Stored bytes a row, history included | 633 | 533 |
| Upserts: µs a change | 6.00 | 5.55 |
| Stored bytes a row | 450 | 535 |

The stored sizes depend on whether a merge has just ended. **The kernels got slower:** with 17 more columns of text, a sort by 7% and a merge by 10%, since they still work on whole rows. Finding
the lanes with vectors won back one or two points. And one correction of a column keeps that lane in place for its whole chunk, so a table whose columns all change gains nothing.

| Also tried | |
| --- | --- |
| Chunks and windows of 1,600, 800 and 400 wide rows, to fit the cache | A sort took 475, 532 and 724 ns against 445, and a merge 377, 388 and 429 against 375. Starting on 100 lanes costs more than the misses. |
| Hashing a shared text once | 6% of the hashing in a merge, and 13% more in a sort. Not kept. |
| A payload stored once, with retractions that carry none; dictionaries or FSST | Not built. The first is the only one that could give twice the rate. |

## Upserts

Narrow upserts took 706 ns for an update of the signed form, beside 391 for that form, so 0.55 of its rate for each core. Probes were 185 of it. Each of some thirty runs cost time for every key
that was asked for, though most runs have few of them.

- A run's keys now pass a filter of the wanted ones before they are located.
- Keys that have been found are taken off the list only when they are an eighth of it, or the next run has a history or is on disk.
- Chunks with many hits are prefetched whole.

The first and the last took 6% off a probe in `spine churn --probes 50000`, where matches cost most. Three pairs of clusters, before and after all three, took 594 and 633 ns, 638 and 521, and 533 and 453. The later
build has other changes too. In the first of those runs the signed form took 441 ns, so upserts were at 0.70 of it.

## Millions of upserts in one batch

They held up all other writers, since they were resolved in one tick. A producer's batch of over eight million values a worker is now [staged](530-how-does-a-write-larger-than-memory-take-effect-at-one-time.md)
in parts, and its number is saved in the tick that publishes them (`node::write::long_upserts`). Writers of *that* table wait for all of it. A statement's rows still go in one tick.

| Four million rows on one worker; one run each | In one tick | Staged |
| --- | --- | --- |
| New keys: the longest wait of a small insert | 340 ms | 67 ms |
| The batch itself | 0.54 s | 0.61 s |
| Replacing them: the longest wait | 497 ms | 112 ms |
| The batch itself | 0.58 s | **1.05 s** |

To test it the threshold was lowered to 30 values, so that most of the simulation's upserts were staged. Two seeds of 400 failed: a batch that was rolled back after a failure got SQLSTATE 40001, on which
producers don't send again. It now gets `UNAVAILABLE`. Then 1,500 seeds passed.
