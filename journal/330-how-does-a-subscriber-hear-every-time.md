# How does a subscriber hear every time?

**The problem.** A subscriber got the net changes from one poll to the next, and polls are at least 20 ms apart. A row that came and went
between two of them, or while its subscriber was away, was never told. One subscriber that stayed connected missed 89 of 300 such rows.
The spines had every time all along. But they give changes in the order of their keys, and a subscriber needs the order of time.

## Options

| | For | Against |
| --- | --- | --- |
| A poll for each tick | Nothing to sort | Up to 1,000 polls a second for each relation. In merged runs every chunk has all times, so resuming over n ticks reads the history n times. Not built. |
| Owners sort, and the subscriber's node merges their streams | One pass | Each owner buffers its whole part, and all must stream at once. Not built. |
| **Rows carry their time, and the subscriber's node sorts** | The polls stay as they were. The time is one more column, so the code that bundles rows, and that cancels a hot key's moves, did not change. | What does not fit in a 32nd of the node's memory is fetched twice: once to weigh each time, and once in spans that fit. |

A tick that changed none of a subscriber's rows is not sent, unless it is a poll's last. So an idle subscriber costs what it did.

## What it costs the main job

Nothing that we could measure. The runs were of debug builds on a very busy machine, in turn, and all were fresh and right:

    deltrie bench larchmont --nodes 4 --copies 2 --parcels-per-worker 500k --seconds 15 --check-every-s 0

| | Cores of all nodes | p99 freshness, ms |
| --- | --- | --- |
| Merged | 1.54, 1.65, 1.72 | 96, 106, 117 |
| Every time | 1.57, 1.66, 1.78 | 95, 122, 147 |

At this rate ticks are about 40 ms apart, so most polls were for a single tick already, and those skip the sorting. The highest rate and
the full size were not measured.

## What we had not expected

- **A view of the clock has changes between ticks,** if it lagged or was rebuilt: a row falls due at its own millisecond. Giving those
  would show times that were never committed, and rows that a prompt view never had. They are moved to the next tick, and added up there.
- **Merging hid times at which a view failed.** A poll looked for error rows only at its last time. Now any that came or went ends the
  subscription with `OUT_OF_RANGE`. So the owner of the error rows is asked for every subscriber of a view that can fail.
- **A slow subscriber now makes progress for ever,** and each time renewed its lease, while its history grew. The lease now counts from the
  poll, so it lapses after ten minutes, or after 3 s if writes need the room.
- **Holding a waiting subscriber's own time was not enough.** Our first test left one time unread in the client's buffer, 268 ms before the
  view stalled, and could not resume. The hold now begins 3 s earlier, as it does for a view that keeps up.

## Which times can be resumed from?

Only ticks. A subscriber that saw writes which were later lost names a time that, in the surviving history, lies between two ticks. We
could have refused only times inside an outage, which would let `AFTER t - 1` work. But that trusts the clocks, and lets a clone's times
pass. As it is, another history's time passes only if it falls on the very millisecond of one of our ticks.
