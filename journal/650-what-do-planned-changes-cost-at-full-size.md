# What do planned changes cost at full size, and what sets the pace of 1,000 nodes?

## The questions

In [the last run at full size](540-does-a-bad-day-pass-at-full-size.md), the five longest pauses but two were in generations that no failure had forced. One machine does not show them. Do they go if
entering a generation waits for no deletions, repair stays throttled meanwhile, and a large cluster's usual pace does not count as late? That takes 64 machines.

1,000 nodes have never been fresh, and have not been run since ticks and polls were made cheaper. Are they now, and if not, what sets the pace? That takes 125.
