# How few steps can a tick take?

## The problem

Where machines pause all the time, each step that waits for all of them costs about one pause. A Larchmont tick had three
all-to-alls: the tables; the join's index and the partial sums; and the join, whose rows stay where they are, with the
check of sums for overflow, which nearly never finds any. Then came the vote and the commit, and only then the poll.

## The changes

1. **Local stages** (e38516b). A stage in which no row changes its owner has no exchange. The hard part is the last stage, since
   a worker can't know without one that no other met an error or gave a view up.
   - *Vote before the last exchange ends.* It keeps all the packets, and a committed tick could be unfinished at a failure. Not built.
   - *Say it in the next tick's first stage.* That tick may not open until this one has committed. Not built.
   - **Assume that there is nothing to say.** A worker that has something withholds its vote and reopens the tick. Such a
     tick takes a broadcast and one exchange more than it did. Our first form sent a view that left to the background a tick
     late, which the simulation caught.
2. **Views at admission** (d0c77b7). An index or partial sums of a table without upserts are derived from each worker's input,
   and cross the network with it. They are used only if every worker derived its part. While a few workers admit most of
   the input, the owners derive them as before.
3. **Early polls** (47df02f). A node polls for a tick once its tables have arrived, owners answer when they have computed it,
   and the node keeps the answers until the commit. This does what pushing would, and owners still keep nothing for a subscriber.

Network steps in sequence, from opening a tick to its last subscriber's node, counted from the code. The poll now runs beside
the letter to the replicas, the vote and the commit.

| | Open | All-to-alls | Letter, if nothing hides it | Vote, log, commit | Poll | In all |
| --- | --- | --- | --- | --- | --- | --- |
| 128 workers, before | 2 | 6 | | 6 | 4 | 18 |
| With local stages | 2 | 4 | | 6 | 4 | 16 |
| And views at admission | 2 | 2 | 1 | 6 | 4 | 15 |
| And early polls | 2 | 2 | 1 | 6 | | **11** |
| 1,000 nodes, before | 3 | 12 | | 8 | 6 | 29 |
| With all three | 3 | 4 | 1 | 8 | | **16** |

## What each gained

One build, with switches that were never committed, on eight cores of a machine whose load average was 120 to 220. **Each
figure is one run,** unless two are given, and the noise is large. Every answer was right. *Pauses* is eight nodes, one of
which is always stopped for 100 ms, at 1.2 million updates a second for 30 s. *Forty* is 40 nodes, so two hops, at 400,000.

| | Pauses: median, ms | p99 | Forty: median, ms | p99 | Busy cores | Messages a tick |
| --- | --- | --- | --- | --- | --- | --- |
| None | 1,204 | 2,150 | 1,490; 1,205 | 2,982; 2,448 | 3.53; 3.55 | 4,760; 4,990 |
| Local stages | 1,084 | 1,816 | 1,399 | 3,116 | 3.27 | 4,560 |
| And views at admission | 982 | 1,851 | 1,236 | 3,051 | 3.30 | 4,310 |
| Local stages and early polls | 776 | 2,234 | | | | |
| All three | 770 | 1,699 | 1,411; 1,354 | 3,616; 5,467 | 3.18; 3.29 | 4,440; 4,870 |

Under pauses the median fell by a third. The p99 that we wanted there, one second, was not reached: runs of a minute
with all three gave 1,665 and 1,366 ms. The forty nodes were short of CPU, and show no gain in freshness, and a worse p99. None
of this has been measured on separate machines, which is where fewer all-to-alls should count most.

## What did not pay

- **Opening the next tick by the round's length,** and not the whole tick's (74437b6, removed in 5552dd5). Under pauses the
  median was 734 ms with it and 724 without.
- **LZ4 for the answers to polls.** On the forty nodes it saved a tenth of all bytes sent (1.99 GB against 2.2), and 3.48
  cores were busy. That is within the noise, but may be a real cost, so it is left out until it can be measured on a network.
