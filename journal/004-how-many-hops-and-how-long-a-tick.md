# How many hops, and how long a tick?

## The problem

[Entry 055](055-why-not-timely-dataflows-exchange.md) chose the exchange's shape from an exchange that did no other work,
and [entry 041](041-when-should-a-tick-open.md) the tick's length on four nodes of one machine. Neither had met the whole
engine on a real network.

Commit 8f16204 lets the environment fix both, and a5ea94c removes that again. Runs are of a08fa47 with 74f086d applied,
unless they say otherwise. The machines are those of [the page on scale](../docs/results.md): two cores each, and costly
packets. The mix is `steady`, with three copies and 47,000 updates a second a core. **Each row is one run**, of 30 s up to
128 nodes and of 70 s at 1,000. Rows of one size used the same machines. Every answer was right.

## Shape

| Nodes | Hops | Median freshness, ms | p99 | Busy cores a machine | Frames a thousand updates | Their bytes an update | Highest fresh rate a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 | **1** | 284 | 377 | 1.14 | 46 | 40 | 200,000 |
| 32 | 2 | 241 | 359 | 1.10 | 19 | 48 | 160,000 |
| 128 | 1 | 1,669 | 4,043 | 0.96 | 47 | 42 | below 47,000 |
| 128 | **2** | 334 | 752 | 0.68 | 11 | 52 | |
| 1,000 | 3 (dd7966f) | 1,444 | | 1.07 | 22 | 74 | |
| 1,000 | **4** | 1,239 | | 1.07 | 16 | 86 | |

At 32 nodes it is a draw, so the full mesh stays up to there. At 128 a mesh is not even fresh. At 1,000 a fourth hop
is a little better, as the prototype had found and entry 055 had doubted; it is now taken above 512 workers (87e7db7). That
last comparison is weak: the builds differ, and in both runs some load machines started late, which spoils the p99 and
raises the three-hop median more.

## The tick's length

| Nodes | A tick | Ticks a second | Median freshness, ms | p99 | Busy cores a machine |
| --- | --- | --- | --- | --- | --- |
| 8 | every 250 ms | 4 | 192 | 323 | 0.50 |
| 8 | **adapts** | 26 | 79 | 120 | 1.04 |
| 128 | every 20 ms, if there is room | 13.5 | 409 | 1,739 | 0.92 |
| 128 | **adapts** | 5.9 | 334 | 752 | 0.68 |

No fixed length suits both sizes. The slow one is cheaper on 8 nodes while there is CPU to spare, and was no better near
the limit: it was not fresh at 250,000 a core, where adapting was fresh at 300,000.

The adaptive rule was wrong twice before it gave these figures.

- **It ignored the cluster's size.** At 2f80c8f, 128 workers ticked 20 times a second, with about 20 updates in a frame,
  for subscribers who are shown four times a second. The gap now grows with the workers (dd3ddb6).
- **It overlapped long ticks.** On 1,000 nodes a round took about 0.6 s, yet the next tick opened as soon as there was room.
  Its input was sealed, and then waited for the round before it: ticks took 1.1 to 1.5 s, and freshness was about 2.3 s. The
  next tick now opens 100 ms before the last is expected to commit (1f31a73). Ticks then took 0.7 s.

## What gives way first at 10,000 nodes

This is on paper, from the figures above.

1. **The slowest machine.** Every hop of every stage waits for it. At 1,000 nodes the mean machine was half idle, while
   one whose host took up to a third of its time was saturated. Ten times the machines means a worse worst, all the time.
   Nothing evicts a machine that is merely slow, and shards are not sized by speed. We would build that first.
2. **Bytes.** A frame holds about 60 updates at 1,000 nodes, and with five hops it would hold as many. But each hop
   carries the update again, at about 22 bytes, and saving a tick costs a node 8 letters however little it has.
3. **Scans, and the status**, which make a link to every node. A node's limit of open files is then near.
4. **A new generation.** It lists every shard, so it would be about 3 MB, sent down the tree. A probed node gets 2 ms for each
   member before it is taken for dead, which would be 21 s and needs a cap.

The coordinator is not on the list. It used 0.15 of a core at 1,000 nodes, and hears from 16 children at any size.
