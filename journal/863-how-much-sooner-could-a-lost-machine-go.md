# How much sooner could a lost machine go?

These are the trials and calculations that followed [the traced run](860-when-does-a-remedy-cost-more-than-its-trouble.md). None of the designs in this entry was built into the product with it.

## The problem

One stall of W seconds gives its minute a p99 of about W − 0.6. One lost machine in that run cost 5 s: 1.7 until the verdict, 0.4 to restore, 0.6 waiting in vain for views, 0.9 for the tick with the backlog, and 1.4 in which subscribers waited for views.
Its heirs had 55 s of log to read. Two losses with 10 to 11 s of log cost 3.0 and 3.4 s. So checkpoints that are not starved come before any timer.

## Shorter timers

A prototype had a beat of 25 ms while writes stream, heartbeats at 50, a probe at 150, death at 300, and Raft's lease at 250. On seven nodes of one machine, in five runs each:

| Worst freshness | As it is | The prototype |
| --- | --- | --- |
| A silent member | 1.4 to 2.6 s | 0.6 to 1.3 s |
| A silent coordinator | 1.5 to 3.3 s | 0.6 to 2.2 s |

We calculate 1.5 to 1.8 s at full size. It costs each node 40 small messages a second. But a node that was stopped for 500 ms in every 3 s then caused 14 or 15 generations in 18 s, and not 0 or 1.
Freshness was no worse (614 to 704 ms, against 741 to 936), but those shards were tiny. A false alarm in the traced run cost 13 to 31 s of repair and three to eight switches onto cold memory.
So detection should be shortened last, once coming back is cheap, and first to 500 ms. It should also be short only where the cluster has the headroom and one machine alone is in doubt, and lateness should be each node's own:
today any late node adds up to 2 s to the detection of every other.

## Lodging a late record on a spare

If a node's sync has taken 50 ms, it could also send the tick's record to a spare machine, and vote when either disk has it. The invariant would be that every committed tick of a shard is synced on as many machines as there are copies, all of which recovery asks.

A model searched every state of one shard, with crashes, replaced copies, and disks that go empty, old or torn. The rule held for 6 machines, 2 generations and 1 tick (330,000 states), for 5, 3 and 1 (1.7 million), and for 5, 2 and 2 (6.2 million).
Each of eight planted mistakes broke it, among them letting go at a checkpoint, or because the topology lists the copy as whole. The model took the ledger to be right, and had no snapshots, splits or liveness.

With one node's syncs at 450 ms, a prototype without recovery took the worst freshness from 1.9 to 2.5 s to about 0.3, and the longest wait for an acknowledgement from 1.0 s to 0.24. But in the replay of the trace it gained only 50 ms of p99.
It changes the rule of durability, drains would have to wait for lodged records, and the slow disk would have to be shed in the end all the same. So it is in reserve, for the case that [shedding within a second](861-when-is-a-slow-node-as-bad-as-a-dead-one.md) is not enough.

## Rejected

| Option | Why |
| --- | --- |
| Shed by each node's own time in a tick | In the replay it shed 18 times, mostly heirs, and p99 did not move. It is right only for disks and links. |
| Commit on two copies of three | Two bad disks then lose a write, as the model shows. |
| Acknowledge when saved, before views are complete | Freshness gains nothing, and each update is sent and synced once more. |
| An active second owner | The replay collapses once its work is counted, and its arrangements would break the bound of three times the live size. |
| Prepare a takeover during the silence | Restoring took under 0.4 s. |
| Size shards by a machine's speed | In the replay, ticks of over 1 s fell from 20% to 14%. Overlapping ticks gave 6%. |
