# What does a worker do while it waits for the disk?

It used to wait. A probe asked for its chunks on other threads, and then blocked until they came. Meanwhile the worker passed on no other worker's rows, handed out no
readers, sorted no input for the next tick, and merged nothing.

## The options

| Option | |
| --- | --- |
| A `Blocked` in the item type of every iterator | A join is a dozen adaptors deep, and each would have to pass it on. Not built. |
| Find what a step will need, and load that before it | An upsert looks in an older run only for the keys that newer ones lack. To load ahead for all runs would read for keys that are in memory. Not built. |
| **The iterator gives an empty item, and notes on its thread what it stopped for** | Empty items were allowed already. Only the two drivers, a job and a reducer's task, need look. |

A caller that ignores the note is safe: its next call blocks as before. That matters, since some loops drain an iterator to make one block of a long history.

A search that stops begins its stretch again when the reads have ended. To search the runs in memory twice costs little beside a read, and it saved making the search resumable.

The wait is still added to the clock of the work that waited, so ticks shrink and a view that waits much leaves the tick. A read that hangs used to show as a stuck
worker. The worker is now idle, so the reading threads' oldest job counts as its step.

## What still blocks

We logged a backtrace for each read that a worker did itself, in the tests of spilling. There were 23, all in one place: cutting
a run at a range's bound needs the chunk that has the bound. So a pass of a build blocks for two reads in each cold run.

## A wrong guess: that a merge which waits should give its turn to the next

That seemed the whole point. But each merge then began to read 2 MiB ahead, and kept it. With 200 indexes on a node of 512 MiB that was starved of cores, the peak was 572 to 645 MiB in
each of five runs. Now no later spine gets a step while one waits, and the debt of merging is paid before a tick as it always was. Four of four runs then stayed within the limit.

## Why a test of 200 indexes failed on a loaded machine

One write of 3.8 MB to 200 indexes is 760 MB of work. Before spilling most of those indexes were emptied. Now they are kept, and the test takes 13 s of CPU.

Six copies of the test on one core all failed with the old build, in two ways. In one a write got `UNAVAILABLE`: views had a second of the tick by the worker's CPU clock, which was six by the wall's, so ticks
seemed to stand still. Views now also leave a tick once their steps have lasted 2 s. The other five did not catch up within the test's 60 s, with a sixth of a core. That is only the work, and
is not mended. Four copies on one core pass, in 110 s.
