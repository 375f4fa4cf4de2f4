# How does a tick say what it waited for?

## The problem

Every node waits for the slowest part of a tick, so each node's own timings look alike. The console split a tick into computing, saving and
committing as one node saw them, and a peer that stood still showed there as "computing". Its verdict was guessed from workers' busy
shares, with three thresholds.

We learned why 7f0a0307 was late on 32 machines only by patching it to write every event of every tick to a file, collecting the files,
aligning the clocks, and walking each tick backwards in a script. That gave 39% waiting for a core, 33% links, 11% computing, 10% subscribers and
3% syncs, with no machine above 15% of the lateness. An operator could have found none of it.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| The patch as it was: each node keeps marks, and a query collects them and walks back | It needs aligned clocks, and a question to every node. A node that has died, which is the one that matters, takes its marks along. |
| Each vote has its node's own time by cause, and the tree keeps the greatest of each | It is no path. Two nodes that are slow in turn add up, and two that are slow at once don't, and it can't tell which. Links are only a remainder. |
| **The path travels forwards** with the messages that others wait for | Chosen. |

A worker's path rides behind its stage summary, an owner's with its copies, and a node's in its vote. Whoever was blocked takes over the path of the message that came last,
and puts the gap down to that link. The commit brings the result to every node, so any can answer alone, even while the cluster is down.
Neither `dataflow` nor the mesh knows of it: the node wraps each worker's `Exchange`.

## What it has to estimate

- **When the tick opened.** A node that stood still gets the opening late, and would start its count late. A tick's time is the coordinator's clock, so
  the least difference between arrival and time over 10 to 20 s is taken for no delay. A constant delay on the way to a node therefore shows on the link back from it.
- **A pause, against a slow link.** A receiver can't tell them apart by the message. So each node has a beat of 100 ms, and a missed beat is `core`. With a node
  stopped for 400 ms, two ticks that we read had 392 and 343 ms as its `core`, and 51 and 3 ms as links to it.
- **Waiting for a core, against waiting for a peer.** A worker counts as having work from the moment at which it is called, and not from when it runs.
  Most starvation in the traced run was in the run queue, which would otherwise pass for links.

`tests/operations/test_waits.py` plants a slow disk, a delay, pauses and a lost node, and each comes out first.

## Limits

The way to subscribers is not in it. Ticks that are discarded show only as the `generation` that their writes then wait for. Each second keeps
only its slowest tick.
