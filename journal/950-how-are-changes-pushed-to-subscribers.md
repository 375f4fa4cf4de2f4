# How are changes pushed to subscribers?

## The problem

Each node [polled](003-how-do-a-thousand-subscribers-hear-from-a-thousand-owners.md) the owners for all its subscribers, through relays. So every owner was told of every
subscriber in every tick, once for each view, and every relay unpacked and packed Arrow batches. At the full-size shape on 64 nodes, differences between runs put a subscriber
at 750 µs for each tick, with 6 packets and 25 KB. A program that only moves the same bytes took 25 µs. Polls were 46% of all messages between nodes.

A prototype pushed over a grid, and fell back to polls. It took 2,852 ns an update to 2,456 on 64 nodes, 16% off on 128 (one pair), and 8% on 32, which was within noise.
It carried only columns of fixed width without NULLs, trusted a new interest after a second, never forgot one, and sent a filter's node all rows.

## The options

| Question | Chosen | Not built |
| --- | --- | --- |
| From when does an interest stand? | Rounds in lockstep. Interests travel in the same all-to-all as rows, so after a round all nodes have the same ones. Each names the time after which it wants changes, and owners read that from their history | The coordinator's broadcasts, as the prototype's notes advised. They would put a list of 100,000 keys into a tick's opening, and still need a poll for the ticks before |
| Before the commit, or after? | After. Nothing uncommitted is ever read, a reopened tick needs no thought, and the tick's driver knows nothing of subscribers | Before, as polls did. That hid a relay's wait of 25 ms for company, which is gone. It would now save one visit to the workers and two hops, but one reopened tick would send all subscribers of all views to fetch |
| What if owners have come differently far? | A round ends at the least time that any has reached, for each view. Later rows are dropped, and read again | To keep them until the others arrive. A view that is computed again may spread other keys, so rows of two rounds can't be put together |
| By node, or by interest? | One sieve for the whole cluster, with rows written for each distinct interest, and copied to each node that has it | A second sieve on the subscriber's node. It saves bytes only where different filters on one node overlap |
| Who runs a filter? | Owners, unless it only lists values. Outputs are computed on the subscriber's node | The subscriber's node. `WHERE amount > 1000` would bring it a whole table's changes |
| In what form? | Rows of short numbers, which are joined by joining their bytes | Arrow's streams or chunks, whose heads are larger than the two rows that an owner usually has. Arrow's row format takes 9 bytes for a small number, and panics on damaged ones |
| Over what? | A standing stream from each neighbour, with credit, resumed by the round's number | Notices, which can be lost and share the lane of votes. Calls, which double the packets |

**One rule replaces the special cases.** Whatever is unusual is *left out*, and its subscribers [fetch](951-how-does-a-subscriber-catch-up.md) that span: an error row, a dropped or emptied view, a key that
moves, a filter that fails or is slow, too many rows, no memory for the interest. So pushes carry no errors, and the states "unknown scan" and "spread key" are gone. So is the
way through an index, since every owner takes part in any case, and one pass serves all. An index still serves snapshots and fetches.

Lockstep is also the flow control. A node can't begin a round before all have begun the last, so a sender keeps two messages for each neighbour.
A cluster without subscribers has no rounds, and until its first subscriber no links for them.

## Figures

By `benchmarks.many_nodes`, in the tests' build, on a machine with three to five times as much work as cores. The old build is 67a4ac48, and the new one has only this change to the path of an update. They took turns, and every answer was right.
**The cores were full in nearly all runs,** so what was saved went into more ticks, and packets and freshness say more than CPU does.

| 20 nodes on three cores, 20,000 updates a second | Polls | Pushes |
| --- | --- | --- |
| 300 subscribers: µs an update | 117, 123, 127 | 101, 108, 115 |
| Ticks a second | 6.3, 5.5, 5.3 | 7.0, 7.3, 6.5 |
| So ms of CPU a tick | 370, 447, 480 | 290, 295, 353 |
| Packets between nodes for 1,000 updates | 495, 450, 432 | 390, 386, 408 |
| Median freshness, ms | 575, 593, 778 | 285, 300, 351 |
| p99 | 1,165, 1,276, 1,355 | 793, 838, 861 |
| One subscriber, one run: µs an update | 92 | **102** |
| Ms of CPU a tick | 252 | **304** |
| Packets | 356 | **385** |

| 16 nodes of two workers on eight cores | Polls | Pushes |
| --- | --- | --- |
| 1,000 subscribers, 400,000 a second: ns an update | 12,039, 10,648 | 11,880, 10,604 |
| Ticks a second | 4.6, 3.6 | 5.0, 5.6 |
| Packets | 25.8, 22.2 | 17.5, 18.4 |
| p99, ms | 1,216, 1,536 | 1,026, 951 |
| One subscriber, one run: ns an update | 9,623 | **10,704** |
| 250 subscribers, 1.5 million a second, one run: ns an update | 3,657 | 3,607 |
| Packets | 7.55 | 5.19 |
| p99, ms | 834 | **1,199** |

Subscribers after the first now add almost no packets between nodes. Against the old build with one subscriber, each of the 300 cost 390 to 760 µs a tick, and now 130 to 340, with the rounds' fixed cost. That is not the floor of 25.
We did not expect one subscriber to cost a tenth more. Both such figures are single runs, but they agree, and the packets explain some of it. No release build and no cluster of 64 nodes was measured.

**What is left is in the gateway.** Four nodes with 1,000 subscribers and 50,000 updates a second took 205 µs for each subscriber and tick, with all other work included. The profile is flat:

| Kernel | HTTP/2 and gRPC | Tasks and timers | Arrow and scans | Allocator | The engine | The subscription's streams | Pushes | Encoding for Flight | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27% | 12% | 9% | 9% | 9% | 7% | 5% | 3.5% | 2% | 17% |

Each subscriber has its own connection, and so its own write in each tick, and its own pings: 1.7 packets a tick in all. To encode its rows, which we had suspected, is the least of it.

## The cost

- One subscriber makes every node take part in every round, where a poll for one key went to one owner.
- All views' subscribers share a round. So its work is bounded: 4 million updates a worker, and 250 ms for all filters. Slow filters can delay everyone by that much ([and at first by far more](1005-can-one-subscriber-delay-all-others.md)).
- Every node keeps every interest, within a sixteenth of its memory. Those beyond that are fetched in each round.

## How it is tested

The simulation now has four subscribers: of all rows, of values and by an expression, merging or not, prompt or resting for seconds. It also checks that no change comes later than its time.
It scales the fan-out down to two, so five nodes take three hops. Four planted mistakes were first caught at these seeds: a trailing view that is overtaken at 2, rows from beyond a
round at 12, a gap that a joiner does not fetch at 1, and an omission that is overlooked at 66. We first planted the last in the relays' trimming alone, and 200 seeds missed it: the simulation's rows are so few that a relay seldom has too many.
