# How does a rebuild outlast failures?

## The problem

A view that had to be computed from its tables took one background round, and a new generation threw that round away. With a node
killed every 4 s and a scan that takes longer, the view never came back. Nobody knew what set such a scan off.

## Why views fell back

Each fallback now logs its reason, and counts in `deltrie_worker_recomputations_total`. These causes were found by reading the
code, and were removed together, so we don't know how often each had struck.

- **A round that only some workers had finished** left two frontiers, hence two layouts, and the whole view was thrown away.
- **A checkpoint left out any view that trailed.** After a takeover every view trails for a moment, and a checkpoint that was
  over 5 s old did not wait at all. The next failure then found no file with the view, and the scan kept it out of the next ones too.
- **An heir kept the tables' history only from the checkpoint.** A view that trailed from before then was lost on every worker.
- **A rebuilt view counted in full as history**, since its one batch has recent times. That could end the hold on the real history.

## The options

Only the last was built.

| | Why not |
| --- | --- |
| Survivors keep what they have built, in memory | The cost is the scan, and the lost places need all of it again. A storm takes every node's memory within seconds. |
| Build some of the view's places at a time | Each piece scans all the inputs. |
| Backfill: the view is in the ticks, over a growing part of its inputs | It has no history before it is done, so subscribers could not resume. It does nothing for one lost shard. |
| **Scan some of the inputs' places at a time, and save how far each of the view's places has come** | |

Each place of a view has a *reach*: nothing, complete through a time, or that and some scanned places of the inputs up to a later
time. A *pass* takes the places that are furthest behind one step on, and lands all at once. Each worker sizes its own share from
what its last pass cost. A reducer's input is staged in a spine, and reduced in passes of its own. Since every place says what it
holds, workers need not agree on a moment to be saved, and checkpoints save a view as it is. One is due whenever a build has run a quarter longer.

## What failed, and wrong guesses

- **We thought that catching up could stay one step.** With builds mended, two storms at 23.4 million parcels a worker had no
  fallback at all, and views were still 52 and 69 s behind. On a starved machine (see below) a tail of 20 s took 3.3 s. Once one was cut short the
  next was longer, and the last took 9.9 s. So catching up is in passes too. Cutting it by time would read each merged batch many times.
- **A snapshot of a view that is part of the way can't be followed by an increment**, since time doesn't tell what is new. What is beyond
  the complete time is therefore in batches of its own, which the next snapshot replaces.
- **A portion counts as at least a thousand rows.** An heir's log has over a thousand batches, so every pass would have seemed too dear, and
  the next been as small as allowed. Passes count real rows and time.
- **The simulation found a wrong answer** (seed 12 of `hot_keys_stay_right_through_failures_new_views_and_trailing`). A survivor was given a lost
  shard to build at the checkpoint's time, though it had merged its reducer's state beyond that. That time is now in the first note.

## The evidence

In the workers' simulation, two seeds in three now cut builds into many passes. A storm there clears a worker six times in the time that
a build takes. The views are finished and right, and without checkpoints they never are. `tests/views/test_rebuilds_resume.py` kills each real
node, and then all, during one `CREATE MATERIALIZED VIEW`.

## Measured

`python -m benchmarks.failover`, four nodes of one worker, with the data in memory files. Eight cores of a machine whose load was 150 to 200 on 32.
At first the runs had no real priority there: in one, workers waited 104 s for a core and ran for 43. These are marked *starved*. One run each,
and every answer was right. The builds are from just before the commits named were rebased.

| Run | Build | No acknowledgement | Worst freshness | Fallbacks |
| --- | --- | --- | --- | --- |
| A kill every 4 s for 100 s, 23.4 million a worker, starved | de2b25c | 4.95 s | 136 s | not logged |
| The same | 1ba0df1 | 1.77 s | 109 s | none |
| The same for 200 s, with priority | 1ba0df1 | 1.15 s | 2.6 s | none |
| One kill at 50 million, 29.8 s after the checkpoint, starved | 1ba0df1 | 0.91 s | 5.2 s | none |
| One kill at 50 million, 24.4 s after it, with priority | 1ba0df1 | 0.87 s | 1.8 s | none |
| One kill at 2 million, 7.5 s after it, with priority | 1ba0df1 | 0.40 s | 0.5 s | none |
| One kill in `hot` at 23.4 million, 19.4 s after it, with priority | 1ba0df1 | 0.74 s; 1.47 s at its return | 1.8 s | none |
| A rolling restart at 2 million, with priority | 1ba0df1 | 0.58 s | 0.7 s | none |

The kills were timed with `--late`, for just before the next checkpoint. **The pause at 50 million is 2.2 times that at 2 million**, and the
target was 1.3. The tail there is three times as long, since checkpoints are further apart, and ticks wait up to half a second for it.

In the storm with priority, p99 was 1.0, 0.8, 2.03 and 0.7 s in its four minutes. The old build was not run with priority.

**A starved cluster still falls behind in a storm.** A checkpoint took 2 to 2.8 s there, so only one in four generations finished one, and the
others' work was lost. Up to a second of that was its wait for the takeover, which now counts from the generation's start. That change was not measured.

## The cost

A takeover has some more exchanges, since the first pass is of about a hundred rows, and each next one is at most 16 times as large. A
view that is still being built is written whole at each checkpoint. One key is never divided between passes.
