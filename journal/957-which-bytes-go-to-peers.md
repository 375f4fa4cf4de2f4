# Which bytes go to peers?

## The problem

Peers were sent 120 to 190 bytes for an update that has under 40, and nobody knew in what.

## The account

A counter on every kind of message, in `benchmarks.many_nodes` with 36 nodes of two workers and three copies, over 14 s. It has the exchange by node and riding tails, and still polls for subscribers.
The kernel counted 127 bytes, and 129 before those changes.

| | Bytes an update | Messages a thousand updates |
| --- | --- | --- |
| Snapshots | 50.1 | 0.73 |
| Exchange: the table, in two hops | 20.0 | 0.59, with all frames |
| Exchange: the index | 9.4 | |
| Exchange: sums, and the other tables | 2.2 | |
| Copies, two | 25.4 | 0.47 |
| Tails, two | 14.5 | 0.17 |
| Subscribers' polls | 9.1 | 2.69 |
| Packets' heads and stage summaries | 0.15 | |
| Votes, commits, Raft and probes | 0.1 | 0.5 |
| **All** | **131** | |

A packed update of the table takes 12 bytes, and crosses the network four times before it is acknowledged. Its tables are small, so this benchmark has checkpoints about ten times too often.

## Wrong guesses

- We expected heads and small frames to matter. They cost CPU, but are a thousandth of the bytes. Larger frames pack no better.
- We took tails for 37 bytes, as [entry 300](300-how-little-can-a-takeover-compute.md) has them.

## What could be cut

| | Saves | Why it was not done |
| --- | --- | --- |
| Replicas make increments from their own log and tails | Up to 50 | Three nodes would merge what one does. |
| One hop in place of two | 13 | On 64 nodes it takes 63 frames for each arrangement in place of 14, which is about 250 ns an update (calculated). It is now taken up to 32 nodes, where it was up to 32 workers. |
| Tails only to the replica that would take the shard over | 7 | A shard goes to its least loaded replica, which is not known beforehand. A second failure would find no tail. |

So **the bytes did not fall** at this size. Only snapshots have much to give.

## The scrub

It read 4 MB a second on every node. At the customer's rate that is 43 bytes and about 60 ns for an update, much of it in files that the next checkpoint replaces. It now reads half a megabyte a second.
A pass over 45 GB then takes a day, where it took three hours. The gain was not measured.
