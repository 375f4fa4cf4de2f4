# What should a view cost when its input has not changed?

**The problem.** One `INSERT` beside 500 small views took 19 times its CPU time beside none, and a streamed row 7 µs instead of 0.45. A profile showed two causes.
Each tick walked every arrangement about twenty times: to enter it, find its stages, move its frontier, weigh it and ask whether it could merge. And each view of a changed table
unpacked and filtered the whole change. `Sending::step` also searched all merge buffers in every step, which is quadratic.

A prototype that only shared the read and stopped that search took streaming from 9.5 to 3.2 µs. It gained nothing for single inserts.

## Idle views

| Option | |
| --- | --- |
| Make each walk cheaper, and cache statistics | It stays linear in the views, and each new walk brings the cost back. |
| **Members are only the views that have work** | Chosen. The others share one frontier. Whatever is borrowed to be changed is listed as active, so no caller can forget to say so. |

With that, no statistics needed a cache: they are taken ten times a second, and not in each tick.

We got one thing wrong. A view that had left a tick, and had changed nothing, looked as if at rest. The commit of the tick before could then take it off the active list on one worker, and
the workers disagreed on whether a closing exchange was due. One seed in 42 hung. The tester now says so, and does not wait for ever.

## Slices

Workers must agree on a tick's stages, but only an owner knows which old rows an upsert replaces, and so which views it concerns.

| Option | |
| --- | --- |
| Wake every reader of a changed table | 400 members for one row |
| An exchange that only says which slices are not empty | One more all-to-all in every tick |
| **A sliced stage is never local** | Chosen. Each worker wakes the views for which it has or gets rows, and the stage's summary of what has changed brings all back into step. No message changed. |

The design said to slice only by a filter's first condition, or error rows would change. But the planner sorts conditions by their text, so `amount > 900` comes before `shop = 7`.
So the planner names the equalities, outside the fingerprint, and a branch always applies them first, sliced or not. A row then fails alike in a build and in a tick. Slices that
would pass the worker's `work_bytes` are given up, and each view reads for itself as before.

## Measured

`python -m benchmarks.many_views many 0 500 --inserts 200 --streamed 4000000`, on one node of four workers, in turn on eight quiet cores. These are optimized builds
**with debug assertions**, which cost a profile of many small batches more than one of a few large ones. We have no figures of a release build. The new build has the exchange by node and pushed changes too.
Its third run was cut off by the time that we had on those cores.

| CPU | No views, new build | 500 views, before | 500 views, after |
| --- | --- | --- | --- |
| An `INSERT` that no view reads, ms | 4.0, 3.7 | 23.7, 26.9, 27.5 | 4.6, 5.9 |
| An `INSERT` under 400 views, ms | 3.5, 3.2 | 64.6, 75.9, 69.2 | 5.2, 5.9 |
| A streamed row, µs | 0.50, 0.44 | 11.5, 11.4, 10.7 | 3.9, 3.7 |
| The first and last 25 `CREATE`s, ms by the clock | | 8 and 31, 9 and 24, 7 and 34 | 9 and 20, 9 and 20 |

Larchmont on two nodes at 400,000 updates a second kept 0.71, 0.66 and 0.65 cores busy before, and 0.70, 0.69 and 0.66 with idle and sliced views alone.

## What is left

**Streaming misses its aim of 1 µs.** Slicing itself is 2.5% of the profile.

- Checkpoints were about 30%. Each shard takes an image of every arrangement, and weighs every spine. Each tiny batch also had a step on another thread.
  Leaving out unchanged spines, and writing a hundred batches in a step, is in the figures above. One image for each worker is not built.
- Each arrangement that does change costs a job, a sort, a split, a merge and a landing on every worker. Ticks are sized to 200 ms of CPU time, most of which that then takes. So they stayed at
  130,000 rows, or 65 for each view and worker. Either ticks should grow past a cost that does not depend on their size, or views of one shape should share one arrangement.

`CREATE` is still linear in the views: each node prunes the whole plan, and each worker indexes it again. Commits still look at every arrangement ten times a second, so an idle node with 500 views takes
a quarter of a core, against 0.30 before.
