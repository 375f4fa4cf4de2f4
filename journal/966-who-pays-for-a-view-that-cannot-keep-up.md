# Who pays for a view that can't keep up?

**The problem.** One analyst's view made the alerts on the same table 7.6 s late. [Journal 331](331-how-does-a-lagging-view-slow-its-producers.md) had bounded
a lagging view's history by slowing the writes to its tables, so every reader of those tables waited with it. We reproduced that with
`python -m benchmarks.many_views heavy 30`: 200,000 upserts a second, under a view that hashes each row 30 times.

A heavy view took from the others in three ways. We knew of the first, and found the others by reading.

1. Backpressure.
2. Ticks are sized by their CPU time, down to 10,000 updates a worker. A view of up to about 29 µs a row therefore never overran its allowance. It shrank
   the ticks until it fitted, and the writers queued.
3. A background round got a step ahead of the tick for each 8,000 updates. A slow step is 16 ms, which is 2 µs for each update, four times what the update costs.

## Options for the history

| | Bound | Why not |
| --- | --- | --- |
| Slow the writers | 3 s of writes | It is the problem. It stays as `backpressure = true`. |
| Keep all of it | None | In journal 331 a disk went to 13 times its live size. |
| Compact the times between the view's frontier and now | Three states and their differences: up to 5 times | Spines would need pinned times, and the view would have no times in between for its subscribers. Not built. |
| **Empty the view, and build it again** | Two rounds, of half the live bytes each | Chosen. A view that outgrows its memory is treated so already, so every reader knows the error. |

Only retractions count, since rows that were added are kept anyway. Only those count that came after the round began. Otherwise one `UPDATE` of a whole table would
empty every slow view of it, though they would all have caught up. A round that is shorter than the time that it covers is gaining, and is left alone.

Two kinds of view still slow writes unasked. One that kept pace until a node failed is not to blame, and to empty it would turn a failover into errors. One that a sink reads
must give every time.

For the second way, a worker leaves out of a tick's cost what one arrangement took beyond 4 µs for each update of input. The tick then grows until the view overruns, and leaves.
For the third, background rounds go ahead of a tick only while they have had less time than it has.

## Measured

One node of four workers on eight quiet cores, for 12 s, in optimized builds with debug assertions. The runs beside the heavy view were in turn.

| The alerts' delay | Median | Longest | The heavy view's lag at the end |
| --- | --- | --- | --- |
| Before, alone | 0.03 s | 0.16 s | |
| Before, beside the heavy view | 0.39, 1.86, 2.18 s | 7.5, over 13.7, over 13.9 s | 1.8, 1.1, 0.8 s |
| After, alone | 0.10 s | 0.28 s | |
| After, beside the heavy view | 0.27, 0.48, 0.40 s | 0.82, **1.79**, 0.86 s | 5.1, 7.4, 5.5 s |

The later build has the exchange by node too, and in its last two runs the ticks on a beat. We did not find why the alerts alone were slower in it,
or why one run missed the aim of a second. The machine and its disk were busy with other work.

We did not measure the three changes apart.

## What it does not bound

- A first build pins its history for as long as it takes, as before.
- Under an overload that lasts, the view is built, emptied and built again, with pauses of up to a minute, and takes the cores that the ticks leave. `PAUSE` ends that.
- A view that stays in the tick can still add its allowance to each, which is a quarter of a second, and all such views together a second.
