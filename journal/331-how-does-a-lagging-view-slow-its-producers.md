# How does a lagging view slow its producers?

**The problem.** A view that overran its tick caught up in the background, and held up no write. If it was slower than its producers it
never did catch up. Under repeated faults a top-100 view fell 190 s behind, and its history took disks to 13 times the live size.
Meanwhile the console said that freshness was 0.23 s.

## Rules

Each was run for ten minutes against a model of a view's rounds, which is now `node::write::backpressure::tests`. A cell is the lag in the
second half, or the share of the offered writes that were taken.

| Writes to its tables | View 2x too slow | 5x | 20x | Each round takes 5 s, whatever it holds | After a build of 100 s, 3x fast enough |
| --- | --- | --- | --- | --- | --- |
| are never slowed | 395 s | 561 s | 579 s | 1.00 | 1.00 |
| stop while it lags by over 2 s | 4.0 s | 10 s | 40 s | 0.01 | 0.95 |
| go at their average since its frontier × target ÷ lag | 7.0 s | 21 s | 100 s | 1.00 | 0.96 |
| at the lesser of that average and its last round's speed, with a fixed target | 4.0 s | 6.0 s | 27 s | 0.01 | 0.96 |
| the same, with a target of at least twice its shortest round, and no limit while it gains | 4.0 s | 6.0 s | 27 s | 0.85 | 1.00 |
| **the same, at its last round's speed alone** | 3.0 s | 2.9 s | 3.0 s | 0.92 | 1.00 |

We guessed that the lesser of two speeds was the safer. It slows writes so hard that the view catches up, and then the overload starts
afresh. A fixed target starves writes for a view that fewer writes would not help, such as a rank over a large group.

We did not use the votes' headroom, which was the nearest mechanism. It stops writes to every table.

## On real nodes

A million rows of 60 bytes were rewritten for 30 s as fast as one producer could, under a view that hashes each row 60 times. Two nodes,
two copies, a debug build, a busy machine, one run each. Sizes are peaks over the live size.

| | Updates a second | Worst lag | Stored | Disk, less 32 MiB |
| --- | --- | --- | --- | --- |
| Before | 122,000 | 19.6 s, and rising | 4.7 | 6.8 |
| After | 37,000 | 2.5 s | 1.9 | 1.7 |

## What it does not bound

- **The first overload.** A view's speed is known only after a round, and by then up to a few seconds of writes are in. That pins a few
  seconds of history, but in the model a view that was 20 times too slow lagged by 27 to 100 s once.
- **Writes that each cost the view over 10 s,** since one is let in that often. Otherwise `deltrie load` would give up.
- **Churn with no slow view.** That is [an open bug](bugs/bug-new-a-disk-passes-three-times-its-live-size.md) still.

## Freshness

A view counts from when it left the tick, even while it is computed again from its tables. It does not count from its frontier, which a
failure sets back to a checkpoint. A node that starts during a view's first build can't tell it from a rebuild, and counts it.
