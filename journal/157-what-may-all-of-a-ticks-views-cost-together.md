# What may all of a tick's views cost together?

## The problem

`tests/hostile --seed 12 --views` held up acknowledgements with two views ([185](185-what-may-one-statement-take.md)). We
expected one long step. `perf` showed short ones, and too many of them in one tick.

- The allowance counted the rows that a job read, and its time for reading them. Sorting, sending, merging and reducing
  were free. So 50,000 rows with a delimiter of 27 kB stayed in the tick until their owner ran out of memory.
- Each arrangement had an allowance of its own, so a view of hundreds had hundreds.
- A worker's statistics looked upstream of each arrangement for a failure, with a search that was itself quadratic. For a
  chain of 204 `DISTINCT ... LIMIT` that was over a third of the samples.
- By reading: memory was blamed on one arrangement at a time, so no part of a long chain was ever to blame.

## The choice

A job's batches count for their bytes, so the base allowance is 32 MB, and a tick's long texts raise it.

A count for each kind of work would again miss some kind. So the round also reads the CPU clock around every step, and adds
2 ms for each stage. The allowance is quartered for each quarter of a second, and after a second all views with work left
leave. Views that are catching up share the first quarter. A tick with much input has longer periods, as it has a larger
allowance. The cost: a cheap view in a late stage can be pushed out of one tick by a costly one.

When no one arrangement is to blame for a shortage, those that were made for one view are weighed together.

## Measured

Debug builds, on a shared machine whose load fell from about 70 to about 20 between the runs, so the gain is overstated.

| Longest acknowledgement | Before | After |
| --- | --- | --- |
| Case `12/3/4` alone | 1.8 s, 3.8 s | 0.51 s for both cases in turn |
| Case `12/3/59` alone | 5.6 s, 7.1 s | |
| `--seed 12 --views`, 70 s | refused | 0.96 s |

The 1.96 s with seed 11 did not come back. Its Flight batches alone held an acknowledgement for at most 0.38 s. The
largest that is accepted has 3.7 million rows, and a batch takes effect whole in one tick.

## What other seeds found

One row can't be cut, and each of its expressions had a limit of its own. Now they share one, which also counts searches,
matches and compiling. Matches had been free, so nested `regexp_replace` calls held an acknowledgement for 2.8 s (case
`22/0/143`). A trailing view took such a row whenever a tick waited for its peers. Now it leaves a whole tick between two
of them. We noticed that a pattern was compiled for each slice, so that a slow compilation would shrink slices to one row.
A worker now keeps its last few.

With these, runs of 130 s with views had their longest acknowledgements at 1.57 s (seed 12, all users), 1.97 s (seed 24,
the administrator alone) and 1.73 s (seed 26, the same). No node died, and the peak was 453 of 512 MiB. The margin is thin.
The 1.97 s went on compiling a pattern of 24 kB, which can't be interrupted: about a second of each worker's CPU time. Each node
may also plan a new view for a second between two ticks.
