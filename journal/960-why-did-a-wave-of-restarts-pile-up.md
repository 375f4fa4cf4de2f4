# Why did a wave of restarts pile up?

## The problem

In [931](931-what-became-of-the-bad-day.md) the worst freshness of ten restarts, 9 s apart, rose from 2.3 s to 4.5 and 5.2. Moves stopped after the fourth. That was the third time that a change had done this
([310](310-how-does-repair-outrun-trouble.md), [540](540-does-a-bad-day-pass-at-full-size.md)), and the simulation's test of the wave had passed each time. In that test, checkpoints and loading take no time, and no tick is late.

So we gave them times: 20 nodes of four workers, 640 shards, ten restarts. Any one of late ticks for a second after each generation, or a checkpoint of 1.5 s, could tip the cluster over.
Once a switch had missed the gap between two restarts, no later one fitted. Five or six nodes then owned next to nothing, an heir had twice its share, and two thirds of all shards were moving.

## Four causes

| | Was | Is |
| --- | --- | --- |
| A | A change waited until ticks had been on time for 10 s, or else for 15 s. Restarts leave 6 s, and a noisy day never has 10. | It waits for 2 s on time, or else for 6 s. By then any node that is to blame has been shed, and what is left is load, which the change relieves. |
| B | One switch waited for every node that was loading. The next restart always added one. | Nodes that began to wait together switch together, and wait for none that began later. Each node now publishes its own count of loaded shards, where votes had one sum. |
| C | A lone failure starts no move. But one that met a move had all shards balanced anew over the survivors, and again at the return. | The moves that have begun go on, and no other starts, unless shares would be lopsided. |
| D | The replacements of a node that was soon back went on filling until it was whole. | It takes its replicas back at once from those that are not yet filled. They are remembered as former holders. |

The guess of 931 was A and B. It was right, but we had not seen C, and neither of the two is enough without the other.

## What each gains

The most nodes that owned under half a share, and the most shards that were moving, in the worse of two seeds. One restart by itself has 1 and 96.

| Rules | Late for 1 s in each generation | Loading 3.2 s, checkpoints 1.5 s | Late for 1 s, loading 6.4 s, checkpoints 2.5 s | Always late, loading 3.2 s, checkpoints 1.5 s |
| --- | --- | --- | --- | --- |
| None | 5, 425 | 6, 402 | 5, 425 | 6, 405 |
| A | 1, 96 | 6, 402 | 6, 412 | 6, 402 |
| B | 5, 425 | 2, 160 | 5, 425 | 6, 405 |
| C | 5, 352 | 3, 174 | 6, 387 | 6, 387 |
| D | 6, 419 | 6, 402 | 6, 420 | 6, 403 |
| A and B | 1, 96 | 2, 160 | 6, 410 | 5, 335 |
| A, B and C | 1, 96 | 2, 174 | 4, 211 | 4, 214 |
| **All four** | **1, 96** | **2, 103** | **2, 136** | **2, 136** |

With all four, no heir had over 1.25 shares, against 2.0. C alone cut the replicas that were filled from about 2,100 to about 1,650, where ten lone restarts take 1,616.

## Real nodes

The wave of `benchmarks/bad_day.py` alone, with eight restarts, on 28 cores of a machine that ran nothing else. 23d36c9b and that commit with the four rules and [961](961-how-does-a-checkpoint-stop-showing.md) ran in turn. Every answer was right.

| | Before | After |
| --- | --- | --- |
| Switches before the wave had ended | 2, 6, 2 | 8, 5, 6 |
| Longest time between two switches, s | 65, 23, 59 | 10, 20, 23 |
| Longest spell short of copies, s | 7, 6, 17 | 6, 6, 7 |
| Worst freshness, s | 2.6, 2.6, 4.5 | 2.3, 4.0, 2.4 |
| p99, s | 1.8, 1.6, 3.0 | 1.8, 2.7, 1.6 |

**Moves no longer stop, but freshness is not shown to be better.** It still worsens along the wave, from about 0.7 s to over 2, even in the runs in which every node got its shards back in time. So piling up was not the only cause, and we don't know the other.

In the slow runs, nodes joined up to 5 s after their start, and two or three still waited at once. So it is with 12 simulated nodes whose ticks are always late, which is
[an open bug](bugs/bug-new-shards-wait-while-every-restart-meets-a-repair.md). We guessed that this was because each planned generation begins the count of time waited afresh. Taking that out changed nothing there, so it stays.

## Not chosen

- **Treating a returning node's switch as a repair,** which waits for nothing. It needs a memory of who has returned, which a new coordinator lacks, and would switch in the middle of another trouble. One short bound does as much for every change.
- **Letting each node switch as soon as it is ready.** A drain has as many next owners as there are nodes, and would then take a generation at every checkpoint.
- **Sparing the replacements their fills for 10 s after an eviction** ([877](877-how-should-a-new-owner-get-its-shards.md)). D stops them when the node is back, and so costs a node that stays away nothing.

## The cost

A join may now fall into a lull of 2 s within a spell of trouble. A node that returns just before its replacements would have been filled repairs those shards alone, from a disk that is some 20 s old.

## What else the seeds found

With all three voters shed, each new leader began a generation, saw itself left out, and resigned. That went on every 0.8 s for ever, since each began the probations afresh. A leader now resigns for that only if some voter is a member.
A straggler that restarts got shed five times in one seed, and its probation of 192 s outlasted the simulation's wait for repair, which now allows for it.
