# How much of a worker does a trailing view get?

## The problem

A view that is being built, or that one row has changed by millions, leaves the tick and runs in a background round. It
gets the time in which a tick waits for other workers. On a worker that never waits it must get some more, or it would never
catch up, and would hold its inputs' history for ever.

The first rule gave it every third step. With an index being built under the hot mix, the other views were 2.9 s stale.
We had thought of steps as alike. But most of a small tick's steps take microseconds, to pass a note or start a stage, and
every background step takes milliseconds. So the background had nearly all of the worker.

## The options

    cd tests && python -m benchmarks.hot_keys --after 10 --events correct build cancel share_index -- --nodes 16 \
        --copies 2 --cores 0-3 --parcels-per-worker 2M --mix hot --rate 300k --seconds 130 --check-every-s 0

Sixteen nodes on four cores of a shared machine, which magnifies any delay; one run each. Other changes landed between the
two. Each cell has the worst freshness of the three main views, and then how long the work took.

| Turns ahead of the tick | Correct the hot depot, twice | Build an index | Create ten views | p99 of the run |
| --- | --- | --- | --- | --- |
| Every third step (just before 3965234) | 1,150 and 2,904 ms; 1.4 and 1.1 s | 2,904 ms; 3.6 s | 2,159 ms; 19 s | 2,195 ms |
| **One, and one for each 8,000 updates of input** (ca3ec57) | 512 and 573 ms; 1.6 and 1.5 s | 899 ms; 4.7 s | 650 ms; 35 s | 662 ms |

The second correction's window overlaps the start of the build. We chose the second rule: builds take longer where cores
are short, and the others stay fresh. Counting input keeps clocks out of `dataflow`, so its simulation still replays.

## What is left

There is one background round at a time. A view that overruns while a long build is under way waits for that build. A view
finds out that it has overrun by reading 500,000 rows in the tick, and that work is thrown away. A lookup that would use an
index waits while the index is being built.
