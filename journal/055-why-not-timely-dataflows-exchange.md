# Why is the exchange ours, and what shape is it?

## The problem

Each stage of a tick is an all-to-all. In a full mesh of N nodes that is N² packets a stage even when there is nothing to
say, since each node must tell every other that it has finished. Timely dataflow has a mature exchange, so the first
question was whether to use it.

## Before the engine was built

These come from a prototype, measured before this repository existed; no commit here reproduces them. It ran on 128
one-core machines. A tick was three stages, a sync and a closing barrier, carried Larchmont's bytes and did no other work.
Medians of 30 ticks:

| Nodes | Shape | Links a node | Tick |
| --- | --- | --- | --- |
| 128 | timely dataflow 0.32 (two stages, no sync; 256 threads a node) | 127 | 610 ms |
| 128 | full mesh | 127 | 237–252 ms |
| 128 | 16 × 8 | 22 | 72–80 ms |
| 128 | 8 × 4 × 4 | 13 | 65 ms |
| 1,024 | full mesh | 1,023 | had not connected and done 13 ticks after 100 s |
| 1,024 | 32 × 32 | 62 | 687 ms |
| 1,024 | 8 × 16 × 8 | 29 | 381 ms |
| 1,024 | 8 × 8 × 4 × 4 | 20 | 253 ms |

Timely is always a full mesh, with two threads for each peer. It also aborts every process when one dies, and we must
carry on with the survivors' state in place. That second fact alone decides it.

## The real mesh, on loopback

Commit 6945111, `cargo run --release -p exchange --example shapes -- NODES KIB_A_NODE [RADIX...]`. All nodes are in one
process on four cores, each with real sockets, a worker thread and a network thread. Milliseconds for one stage: the
median and range of three runs, each a mean of 100 stages. **Another benchmark was busy on the same cores**, so the ranges
are wide, and only large ratios mean anything. The counts of writes are exact.

| Nodes | Radices | Hops | Writes a node | 16 KiB a node | 512 KiB a node |
| --- | --- | --- | --- | --- | --- |
| 16 | none: a full mesh | 1 | 15 | 4.2 (3.3–5.9) | 8.1 (7.5–11.9) |
| 16 | 4 | 2 | 6 | 2.0 (1.5–3.0) | 11.1 (9.8–13.4) |
| 32 | none: a full mesh | 1 | 31 | 17.6 (11.3–17.9) | 25.3 (21.4–25.3) |
| 32 | 6 | 2 | 9.4 | 6.6 (3.6–7.5) | 20.5 (16.9–21.6) |
| 64 | none: a full mesh | 1 | 63 | 56.1 (40.4–61.9) | 57.9 (57.6–78.8) |
| 64 | 8 | 2 | 14 | 15.7 (13.0–18.8) | 47.5 (33.7–50.4) |
| 64 | 4 4 | 3 | 9 | 14.8 (6.7–15.0) | 42.2 (29.9–45.4) |
| 128 | none: a full mesh | 1 | 127 | 250.8 (221.0–259.6) | 264.6 (166.8–289.6) |
| 128 | 12 | 2 | 20.7 | 51.1 (48.0–58.4) | 92.4 (61.4–101.8) |
| 128 | 8 4 | 3 | 13 | 35.4 (33.5–44.8) | 114.9 (71.5–115.7) |

With small stages the time follows the number of writes, and hops always win. With 512 KiB a node, moving the bytes twice
costs about what the packets save somewhere between 16 and 32 nodes. This leaves out the merge that a real relay does,
which counts against hops, and a real network's cost for each packet, which counts for them.

## The choice

A full mesh up to 32 workers. Above that, the fewest hops that keep each radix near 16 or below: two up to 256 workers,
three up to 4,096. The shape depends only on the members, not on the load.

- **The highest digit goes first.** Each neighbour then gets one range of consecutive workers, so a batch is cut into as
  many pieces as there are neighbours. Lowest first, it would be cut once for every worker in the cluster. The price is
  that the hop within a machine comes last, so a machine's nodes don't combine their updates before these cross the network.
- **Groups are split evenly, not by fixed radices.** With fixed ones, a cluster one node short has one relay with twice
  the load, or a last group of one that hears from everybody. That is the shape of every cluster just after a failure.
- **A small stage costs one write a link.** Frames wait until the node's last worker finishes the stream, and the worker's
  own thread writes them. Credit goes back half a window (512 KiB) at a time, so such a stage sends none.
- **Each generation has its own connections**, which is the whole fence. It costs a handshake for each neighbour.
- **A broken link is reported, not resumed.** Resuming would mean keeping every frame until it is acknowledged. TCP already
  rides out 6 s of silence, and anything worse needs a new generation anyway.

## Costs, and what is not known

Credit is 1 MiB for each stream and pair of workers, so a worker with 31 neighbours can have 31 MiB waiting in one stream.
The prototype found four hops better than three at 1,024 nodes, on a network where packets were very costly; we choose
three, to merge less. The threshold of 32 and that choice were judgements from these tables. On the whole engine
[the first held, and the second did not](004-how-many-hops-and-how-long-a-tick.md).
