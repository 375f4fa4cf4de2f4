# How do a node's workers share an exchange?

## The problem

The all-to-all's shape was over workers. Each cut every batch for each of its neighbours, and sent each neighbouring node its own end and stage summary.
On 64 nodes of two workers that was 42 frames a node for each arrangement and tick. A frame costs 22 to 27 µs and 45 allocations, whatever it holds, so cutting, packing and
reading the pieces cost far more than writing them. A thousand workers took four hops, even as 125 nodes of eight.

A prototype gave a small tick's input to one worker, which halves the frames of the first stage. It took off 11% and 10% in two sets, both within noise.

## The options

| | Why not |
| --- | --- |
| Each worker serves some of the node's peers | It takes a local all-to-all before each hop. With eight workers that is about 190 local pieces for 21 frames, against 160 frames before (on paper). |
| One worker always sorts and relays for the node | At full speed with eight workers its merges would take about 400 ns for each of a worker's updates, of 500 in all (on paper). |
| Two shapes, chosen from the last tick's size | All must agree, and the first tick of a burst goes through one worker. |
| Whoever finishes last relays | It saves waking a thread. But no one takes small frames until all have finished, which they may not do while they wait for credit. We found that deadlock on paper. |
| **A relay that is known in advance, and a choice for each batch** | Chosen |

## The choice

The shape is over nodes: one hop up to 32, and two up to 256. A hop within the node comes before those, and another after.

- **The relay** follows from the round's number, so workers take turns. It merges the node's stage summaries, and batches that would be cut into pieces of under 2,048 updates.
  A node gives it at most 65,536 updates in a stage.
- **A larger batch** goes from its worker to that worker's counterparts, so all share the merging. In the last hop between nodes it is cut for its owners if the pieces are large enough. Then no merge is added.
- Any worker can pass on anything, so senders need no agreement. Credit is still for each stream and pair of workers, and waiting still points only forward.
- **A node ends a hop once** (`repr::exchange::endings`). A worker that has nothing to pass on is not waited for, and sleeps until the last hop is done.
- **One packet** holds a peer's frames and the end, under one head. Each chunk keeps its own checksum, so that it can be read into an allocation of its own.

| Frames that leave a node, for each arrangement in a small stage | Before | Now |
| --- | --- | --- |
| 64 nodes of two workers | 42 | 14 |
| 125 nodes of eight | Four hops | 21, in two hops |

The price is two more passes from thread to thread in each stage, on a node with several workers.

## What it gains

`benchmarks.many_nodes`, with [riding tails](956-how-does-an-owner-know-where-a-tail-ends.md) in every new build. **These are builds of the `dev` profile**, which optimises less and checks more,
because the compiler crashed on incremental release builds. They cost about a quarter more. The machine's load was 70 to 90. Each cell is one run, and every answer was right.

| Nodes and workers | | All CPU, ns an update | The workers' | Packets a thousand updates | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 36 of 2 | Before | 3,616 | 1,179 | 7.4 | 421 |
| | Now | 3,227 | 1,061 | 5.8 | 438 |
| 8 of 8 | Before | 4,456 | 1,067 | 4.7 | 935 |
| | Now | 3,573 | 946 | 3.7 | 606 |
| 6 of 4, on shared cores | Before | 3,403 and 3,676 | 1,118 and 1,207 | 4.5 and 4.9 | 785 and 875 |
| | Now | 3,106 and 3,121 | 954 and 1,014 | 3.7 and 3.5 | 759 and 628 |
| | Packets and one end a node, but no batch through the relay | 3,138 | 1,065 | 3.9 | 519 |
| | Now, and input in shares of at least 32,768, the first to the relay | 2,835 | 878 | 3.5 | 505 |

Tails cost the workers' threads almost nothing, so that column is the exchange's own gain: 10 to 16%. Stated for the whole update it is about 4%.

One client's `UPDATE` on three nodes of four workers ran 140 times a second, against 143.

At full speed, with two copies, in turn on four quiet cores for 6 s each, in millions of updates a second:

| | Before | Now |
| --- | --- | --- |
| Four nodes of one worker | 7.08, 6.55, 6.65 | 6.83, 7.10, 6.55 |
| Two nodes of two | 5.50, 6.30, 7.46 | 7.70, 7.33, 7.25 |

We also ran both builds at once on the same three busy cores. Four nodes then had 1.05, 1.18 and 0.98 of the old rate. Two nodes of two had
0.76, 0.79, 0.83, 0.94, 0.95, 1.03, 1.06 and 1.22, so **a loss on crowded cores is not ruled out.** The passes between threads would explain one.

## What is left

- Larger shares of input gained in their one run, and were not taken. With eight workers, one share of 32,768 would count as uneven input (`worker::evenness`), and cost an exchange.
- A first hop that only partitions was not built. It is put at up to 120 ns, but rows would pack worse, and sums must still combine early.
- Lanes joined from end to end ([entry 500](500-what-is-left-in-the-cost-of-an-update.md)) are still not taken.
- Nothing was run with 1,000 workers, or on separate machines.
