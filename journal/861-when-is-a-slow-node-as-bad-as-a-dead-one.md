# When is a slow node as bad as a dead one?

## The problem

A dead machine was out in a second, and a slow one in four or more ([270](270-how-is-a-straggler-found.md)). In [the traced run](860-when-does-a-remedy-cost-more-than-its-trouble.md) a disk was flagged 13 s before it was shed.
Its test file synced in 205 to 509 ms, by a figure that took the quicker of two tests and then allowed for the queue, while its ticks' syncs took 1.3 to 2.7 s. On one machine a slow disk cost 5.1 s of freshness, and a silent node 2.2 to 2.8.
The rule had grown to about 30 thresholds, with rates of blame for recovery and for saturation, and two special cases for a stall that all disks share.

## The choice

**A node goes once it has cost the ticks as much time as a dead one would.** That is the renter's rule: whatever happens next, the cluster pays at most twice what hindsight would have.

- Each node keeps three leaky buckets, for its pauses, its ticks' syncs and its round trips (`membership::gauges`). A sync of over 200 ms counts from its start, finished or not. They leak a fifth as fast as they fill.
- It is shed if a bucket holds as much as the silence of the dead, and both the bucket and its present figure are three times the median member's.
- The buckets are the node's, so a new coordinator needs no history. After a stall that all shared, all are equally full, so the last to come out does not stand out. That replaced both special cases.

| In the simulation, eight nodes, each the victim in turn | Shed after, at 7f0a0307 | Now |
| --- | --- | --- |
| Stopped for 400 ms of every 500 | 4.1 to 5.4 s | 1.4 to 2.4 s |
| A delay of 100 ms | 4.6 to 4.8 s | 1.9 to 2.9 s |
| Syncs of 450 ms | 3.5 to 4.1 s | 1.4 to 2.0 s |

The old column is flattered: its model reported a sync's length as it began. By itself, counting unfinished syncs is the difference between going within 1.6 s and not, for disks of 0.8 and of 4 s.
Pings are sent only while ticks are slow, which took an idle node from 24 messages a second to 14.

## What we could not delete

We set out to delete the meter. Its disk test in calm times, its pings in calm times, and its reading of every thread are gone. Three parts had to stay.

| Part | Why |
| --- | --- |
| A test sync, while a node waits or is left out | When a stall hits all disks just after the others have synced a tick, one node alone has a sync under way. And a node that is shed has no ticks by which to show that it is well. |
| A thread that only sleeps | A late timer in the runtime can't tell a paused process from a busy or a starved one, and only the first may be shed. |
| The share of the cores that is idle, or taken | Repair paces itself by the first, and the second is what a lack of cores is reported by. |

A tick's sync also has to be excused for what is not the disk's doing. Its record is allowed the time to write it at 20 MB a second, and its time is divided among the node's own syncs that ended meanwhile.
With equal disks of 50 to 1,000 ms, a node that queues five syncs stays. Without the division it is shed. At 500 ms it was still evicted for lagging, so a laggard whose disk is slow, and no slower than the others', is not charged.

## The cost

- One sync of just over a second now sheds a node, if the others' disks are quick meanwhile and the shards have their copies. A pause of that length always did.
- A pause of 0.8 s in every 10 s is now put up with, since views stay fresh through it.
- A disk that serves many slow syncs at once looks quicker than it is while its node copies shards.
- None of this was measured on separate machines.
