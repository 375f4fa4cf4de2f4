# How is a step bounded when a count of rows says nothing?

## The problem

A step read 32,000 rows. With a pattern to compile for each row that took minutes, so workers were evicted in turn and
`DROP` never ran. One text of 250 KB that joined to 10,000 rows was copied 8,192 times at once. A rank with no limit took
its whole group in one step, and the memory for that was counted only afterwards.

## The options

1. **Estimate each expression's cost** when it is planned. The cost depends on the data, and every new function would
   have to be priced.
2. **Run expressions on other threads.** That keeps a worker responsive, but bounds nothing.
3. **Measure.** This is what was built.

## The choice

A worker is given its thread's CPU clock, so a paused process costs a view nothing, and the simulation's clock stands still.

- A flow takes its rows in slices that start at eight and grow while they take under 5 ms and 4 MiB. A slice that reaches
  100 ms or 16 MiB is given up and cut. Slow functions ask `is_overdue` between rows, since cheap rows may be followed by
  slow ones. A single row is never given up by the clock, so no result depends on it.
- Time is turned into rows at 500 ns each, so the one allowance that made large changes trail covers slow ones too.
- A reducer is an `async` function that pauses when its fuel is spent. Written as a state machine, each of its sorts and
  loops would have needed its own states. What it holds is known at each pause, so the view can be blamed for it.
- A reducer runs after its stage's notes have gone, so it could not say that it had overrun. Those that can read a group
  of any size now get one more stage, which is usually the next level's anyway. Sums, extremes and small tops don't.

## Measured

Three nodes of 1 GiB on a busy machine, and one partition of two million rows under `rank()`. Six single rows were
inserted at its head, each of which moves every rank. In a debug build they were acknowledged in 0.01 to 0.15 s, the
longest step took 90 ms, and the view had caught up after 22 s. With a release build of f0d07c3 the cluster became unavailable.

We guessed that `string_agg` would then be done too. With a text of 15 MB, two nodes that did not even own the group
reached 1.6 GiB, in steps of over 2 s. A merge's window took at least one row from every batch, however large, and a
batch of one row never ended a window. Now a huge row does, and a test shows it. That was not the whole cause: the same
run then reached 1.4 GiB, and a debugger showed windows of twelve to sixteen such rows, one from each batch. They were
more than the text had versions, which points to the view's join pairing each version with each of the other side's. Joins now
replay large rows however short their history. A test counts those pairs.

On real nodes that still reached 1,119 MiB, from 1,408. The text from before the span meets each change of the group's count,
and each copy is a batch of its own. They cancel, but only in a window that holds them all. Any join can do that: a text of 9 MB
that met 24 rows took a node of 512 MiB to 785. Batches of huge rows are now merged two at a time, and the two runs reached
615 and 206 MiB. Copies at different times do not cancel, and were left to [158](158-how-is-one-rows-history-read.md).
