# Why did catching up cascade?

## The problem

At full size, a rebuild that took 5 s alone took 167 s in a bad day. Workers were 30 to 45% busy, since each pass of a million rows
ended with a wait for all of them. Checkpoints began within a second, and cut the scan to a third.

The view was then behind by that whole round, and tried to catch up within one tick, on a new view's allowance. If one worker overran, all
threw the attempt away. Its time also came out of the allowance of the views that were still in the tick.

## The choice

A view is *recovering* if it kept pace until shards changed owners. Its readers are waiting already, and it is known to be affordable.

| | Before | Now |
| --- | --- | --- |
| Its share of a worker that never waits | A step for each 8,000 updates of input | Half |
| A pass | A million rows | Half a second, up to eight million rows |
| The first pass of its catch-up | About a hundred rows, as a trial | Two seconds of changes, up to a million rows |
| Returning to the tick | A quarter of a second or more, charged to all views | A second of its own, if it is under 10 s behind |
| Checkpoints that save a round's progress | As soon as a second has passed | Also no sooner than twice the time that the last one took |

We did not make a view that is far behind skip its attempt. One whose rounds always last several ticks would then never return.

## What it gains

Five nodes of one worker, with 16 million parcels and 100,000 updates a second each. One is killed, and the new owners are made to ignore their
saved views. The two clusters ran side by side on a busy machine, once.

| | Passes for each view | Attempts thrown away | Rebuilt and back in the tick |
| --- | --- | --- | --- |
| Before | 21 to 26 | 1 | 7.6 s |
| Now | 7 to 9 | 0 | 7.5 s |

Creating the same views over 80 million parcels on four nodes with no load took 12.3 s, at another time on that busy machine.

**So the time did not improve here.** Four workers with cores to spare wait little at a pass's end, and did not need a larger share. The changes were not measured one
by one, and one machine does not show the 167 s. Whether they mend it has to be seen at full size.

## Wrong guesses

We expected these changes to matter in a bad day on one machine. With [tails](300-how-little-can-a-takeover-compute.md), nearly every catch-up there ends before the generation's first tick.
