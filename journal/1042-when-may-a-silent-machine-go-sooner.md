# When may a silent machine go sooner?

## Where the time went

Seven nodes of three workers, each on a core of its own, took 60,000 updates a second each, with 2 million parcels a node, 14 producers and 28 subscribers. A member and the coordinator were stopped in turn, 15 s apart.
There was one run of each release build, on eight cores that ran nothing else. Every answer was right.

| Seconds after the stop, three times each | Before | After |
| --- | --- | --- |
| A member: the generation begins | 1.13, 1.03, 1.13 | 0.61, 0.62, 0.41 |
| Its views have caught up | 1.35, 1.32, 1.45 | 0.76, 0.77, 0.72 |
| **Worst freshness** | **1.6, 1.6, 1.7** | **0.9, 0.9, 1.1** |
| The coordinator: another is elected | 0.77, 0.97, 1.07 | 0.57, 0.56, 0.67 |
| The generation begins | 1.03, 1.23, 1.33 | 0.82, 0.82, 0.92 |
| Its views have caught up | 1.24, 1.59, 1.66 | 1.11, 1.10, 1.24 |
| **Worst freshness** | **1.4, 2.1, 2.9** | **1.4, 1.4, 1.5** |

So detection was two thirds of it. It is the gain in the rows on generations. The rest of the gain is in the clients, where freshness had trailed the views by up to 1.3 s, and now does by up to 0.35.

## Is half a second safe?

We went back to the traces of [860](860-when-does-a-remedy-cost-more-than-its-trouble.md): 32 virtual machines for 19 minutes, overload included. No process stood still for over 153 ms.
Of 3,160 ticks, 91 took over 100 ms to reach their last node, four over 200, and the worst 326. But [991](991-what-did-the-beat-change-at-full-size.md) had a machine that was silent for over a second, and a test's machine with three times its cores has many.

So the time is halved only where silence has no innocent cause, and a mistake is cheap (`control::coordinator::health::haste`):

| Condition | Why |
| --- | --- |
| Ticks have carried input in the last 2 s | Otherwise nothing goes stale. |
| The machine had a fifth of its cores idle | One that is full may only be starved. So overloaded clusters, and overloaded tests, keep the old time. |
| No other machine is overdue, and no node has just paused or answered 200 ms late | That would be a busy cluster. |
| It has not been that late itself for ten minutes | One that stalls is wrongly evicted once. |
| The rest have the copies and the room | The rule for shedding. Three machines keep the old time. |

The coordinator judges itself by the same rule, and each of its requests tells the voters. They then give up after 500 ms, and not 800. No message was added, and no beat shortened.

**The cost:** a first stall of 0.4 to 1 s can now evict a member that used to sit it out. Silence counts from its last word, which may be a quarter of a second old, as in the 0.41 above.

## Clients

All clients go quiet when ticks stop, and they share one informant. One whose own node was the informant threw it away, and the search for another often met the dead node, and then waited 500 ms.
Now two informants are kept, and a question that is 100 ms late is asked again elsewhere.

## Not chosen

| | Why not |
| --- | --- |
| Beats of 25 ms, and death at 300 ([863](863-how-much-sooner-could-a-lost-machine-go.md)) | Real machines have been later than that. |
| Each node's own lateness | Nodes that pause in turn would each be evicted once. Lateness halves in 15 s, so it adds about 0.1 s at most to a trouble a minute later. |
| A lease of 400 ms | A stall of that length, which the tests of stragglers use, would nearly always cost an election. |
| Remembering only an offence, for a minute | A node that stalls for 0.8 s every 10 s would be evicted every minute. |

A new coordinator still gives the last one 250 ms to answer. None of this has been run at full size.

## Why a wave of restarts gets worse

[960](960-why-did-a-wave-of-restarts-pile-up.md) left that open. The same cluster had nine restarts, 9 s apart. To tell the wave from mere age, another run had only the ninth.

| | The first restart | Late in the wave | As late, but alone |
| --- | --- | --- | --- |
| Worst freshness, s | 0.6 | 0.8 to 1.1 | 0.5 |
| Until the heirs have rebuilt, ms | | 170 to 420 | 78 |
| A node's stored bytes over its live ones | 1.4 | 2.2 to 2.5 | 1.4 to 1.6 |
| Its batches | 390 | 340 to 690 | 150 to 340 |
| From the join to the switch, s | 1.2 | 4.2 to 4.7 | 1.9 |

So it is the wave. Each generation keeps history for subscribers to resume ([006](006-how-much-history-does-a-storm-of-failures-keep.md)), so in a wave there are always up to 19 s of it, and not 3. Filling also calls for twice the checkpoints,
and each adds runs to a new owner's spines. Copies, takeovers and ticks all cost more, until a switch falls just before the next restart. We did not separate these two. A takeover's profile is flat.

Subscribers also went to the next few nodes, which were the next to restart, so a victim had up to 12 of 28. They now scatter, and it had at most 8. They still don't go back, and half end on the one node that never restarts.
**That did not make the wave fresher:** 0.6 to 1.2 s, against 0.5 to 1.1.

Sparing the replacements their fills is still not built. A node that is back takes its copies from them already.

## A small bad day

`benchmarks.bad_day --nodes 14 --parcels 800000 --rate 25000` passed in its one run, with nodes and load sharing eight cores. The worst freshness was 2.1 s, and the p99s of its minutes 0.7, 1.2 and 1.6. The stutter cost no generation.
That is a fifth of its usual load, so it says little about the real one. The noisy day was not run.

## What more seeds found

Seed 386 of the simulation of failing disks, which runs 100 by default, moved shards 0.9 s after the coordinator had stood still for 2.7 s. No tick had been open, so none was late. A tick that is overdue to open now counts too.
