# Which lagging view is to blame?

**The problem.** [Journal 966](966-who-pays-for-a-view-that-cannot-keep-up.md) let every lagging view fall behind alone, and emptied it once it pinned too much.
But a view also leaves the tick when its worker stalls for 2 s, or one write takes it a second. Ticks are then sized without it, and writers at full speed take all the
time that it has freed. A cheap view could thus stay out for good.

We ran `deltrie bench larchmont --rate max` on one node of two workers and a million parcels, and stopped the process four times for 2.1 s. With the `hot` mix all
four views and the index lagged, `late_parcels` was emptied when 8 s behind, and its subscribers ended the run. With `steady`, two views left and came back.

Overload alone did not show it. On cores of their own, `steady` and `hot` at full speed and upserts at three times what the nodes took were all right, since ticks are sized to hold the views.

## Options

| | Why not |
| --- | --- |
| Give the main job's views `backpressure = true` | Every user would need to know that. |
| Judge a view by why it left the tick | A stall can hit a heavy view, and one large write a cheap one. The verdict would never be revised. |
| Give lagging views more of a busy worker | A heavy view would take it from the others again. |
| **Judge it by its CPU time for each update** | Chosen. A stall does not move that clock. |

A round of catching up earns what a tick would have allowed for the same input: 4 µs for each update of the busiest worker, and a quarter of a second. So no constant is new. A view is *costly* from
when a round has taken more than that on some worker, until one ends that has not. Only a costly view, and what reads it, falls behind alone. Any other slows the writes, as all did before.
The verdict travels in the tick's first stage summary, since a view that is heavy on one key is cheap on all other workers.

A build earns nothing and is not judged, and nor are changes of an earlier generation. The last verdict stands meanwhile.
Waits for cold chunks count as time too, as in a tick. So a slow disk can make a view costly whose state is beyond memory. We did not try that.

## Measured

The `hot` mix at full speed for 50 s, with four to eight such stops, in optimized builds with debug assertions. Each figure is of one run.

| | Before | After |
| --- | --- | --- |
| Two workers | Emptied | Views lagged by up to 2.8 s, and returned |
| One worker | Emptied | 5.6 s |
| Upserts | No view was seen to lag | 8.4 s |
| Upserts of wide rows | Not run | 16 s |

Every run after the change had right answers, and kept its subscribers. With wide rows the index and `worklist` took 13 s longer to return than the others. They may have counted as costly; we did not look.

Beside the heavy view of 966, the alerts' median and longest delay were 0.33 and 0.75 s before. After, they were 0.35 and 0.84 s, and 0.43 and 1.33 s. The heavy view still fell behind alone.

## A wrong guess

With 10 to 24 workers on one core, freshness grew to between 30 and 50 s, and we took that for this fault. But the build from before 966 did the same, and in a run that we watched `system.views` showed no view lagging.
The delay is on the way to the subscribers. We did not trace it.
