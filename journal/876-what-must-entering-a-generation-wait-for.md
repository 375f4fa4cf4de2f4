# What must entering a generation wait for?

## The problem

In the traced run of [entry 875](875-what-may-a-returning-node-cost-the-others.md), a node joined while another's disk was slow. That disk took 1.6 s to finish the sync of a tick that had just been
discarded, and apparently 2.0 s more to cut it off, and every member waited for both. Another time a node joined while one machine's link was delayed. Every link was dialled anew, one batch of copies then
took 1.9 s, probably in slow start, and a tick took 2.7 s where the one before had taken 0.43.

## The disk

| Option | |
| --- | --- |
| Wait for the append, cut the void ticks off, and sync (7f0a0307) | Up to three waits for the disk, with a promotion of snapshots |
| Never cut them | They go with their segment. But on a full disk a discarded tick may hold the room that the snapshots need to free that segment. |
| **Change only the index. Cut in the background, and before the next append at the latest, with no sync.** | `store::tail` has the argument |

The cut never bore on safety: the ledger has the end of every generation, and a start voids by those. So its sync bought nothing.
What is new is that a generation can be entered in the middle of an append. That append is then refused, and cuts itself off.

One trap showed in writing it. An append read the history's stamp under another lock than the one under which it checked its generation. With nothing else to keep entering out, a void record
could have got the next generation's stamp, and the folder would have been refused as another cluster's after a crash.

Snapshots are promoted in the background too. Only a node that gains shards waits for that.

**The gain.** Of two nodes under a stream of inserts, one had syncs of a second, and the other was restarted four times. The slow one took 1.0 to 2.0 s to enter and rebuild on 7f0a0307, and now 15 to 62 ms.

**Checks.** The store's model enters a generation at any call of an append, fails any call, crashes, undoes cuts, and demands that entering makes no call at all.
The simulation's disks now undo a segment's cut at a loss of power, which happened 16 times in 150 seeds. It can't interrupt an append, since it has one thread.

| Planted mistake | Caught by |
| --- | --- |
| `TrustedCut`: only the latest generation's ticks are voided | The model, and the simulation |
| `OvertakenAppend`: the append counts all the same | The model |

## The links

| Option | |
| --- | --- |
| Dial every link for each generation (7f0a0307) | A handshake and a cold window on every link, whoever has failed |
| Links that belong to the node, with the generation in each message | A link that broke unseen would be found in the next generation, and be blamed a second time, which has a node left out. |
| **Empty the connection, prove it, and hand it on** (`exchange::mesh::link`) | It is then treated just like a new one, so nothing about fencing or blame changes. |

Both ends write a mark and discard up to the other's, and the end that was dialled then answers. That is one round trip, beside the takeover. If it is not over in 500 ms, the link is dialled as before.

**The gain is not shown.** With one node of three delayed by 50 ms, entering took 104 to 113 ms on 7f0a0307, and 105 to 119 ms now: the marks take the round trip that the handshake took. So all that is gained is the open window.
A batch of 2 MB that met a join took 1.5 to 1.6 s before, and 0.8 to 1.1 s now, in three runs each. But joins now also wait for calm, and the batches just before took 0.8 s against 0.3, so those runs don't tell the two apart.

**The cost.** What a discarded tick had queued is sent before the mark. A link that has gone silent unseen delays its generation by those 500 ms. Linux still shrinks the window of a connection that has been idle
for a timeout, unless `tcp_slow_start_after_idle` is off, so after a long pause only the handshake is saved.
