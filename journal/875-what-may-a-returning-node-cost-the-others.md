# What may a returning node cost the others?

## The problem

One run of 7f0a0307 was traced on 32 virtual machines of two cores, with 1.5 billion parcels and 3 million updates a second. Three of its delays
came from what nodes do around a failure, and none from the failure itself.

**A node came back, and everybody's retractions waited.** Twice, for 25 s each time, every node's writes waited 5 s while ticks were on time. With a lost
machine on top, freshness reached 12 s. The node still counted what had died in its shards before it left. It now owned nothing, so nothing was live,
and its votes held retractions back until a later checkpoint was saved. A local build logged 23 MB dead and 0 live for 16 s.

**No checkpoint was saved for 80 s of the load,** in which a generation began every few seconds. Each began the snapshots that were under way again. Heirs then got
views up to 187 s old, views stayed behind from second 97 to 256, and every subscriber timed out waiting for its first snapshot. Workers had also let go of the
history that would have brought saved views up to date, because it passed half their live size. It was all inserts, so that freed nothing.

The age of the checkpoint also sets the cost of a loss. One lost machine cost 5 s: 1.7 until the verdict, 0.4 to restore, 0.6 until all were ready, 0.9 for the
backlog's tick, and 1.4 while subscribers waited for views. Its heirs had 55 s of log. In two losses with 10 to 11 s of log the cost was 3.0 and 3.4 s.

**Producers never spread out again.** From the load onwards one machine took 3.5 times the mean input, and five took none.

## The choices

| Rule | Other options |
| --- | --- |
| **Dead bytes leave with their shard, and live ones come with it** (`replicas::churn`). Both are scaled by the key hashes that a node keeps, and a shard that it gains counts with the size of its base. What a discarded tick retracted is not dead. | Clearing the count on exclusion mends one trigger, and not a node that gives most of its shards away. Counting by shard would be exact, and needs every tick's batches cut once more. |
| **A node that owns nothing sizes its ticks by its replicas.** Reading the code showed that it sealed only 1.3 MB of retracting writes in a tick, which would have mattered as soon as its producers came back. | |
| **A snapshot that is being written or copied outlasts its generation** (`replicas::lasting`), unless its shard gets another owner or is restored. It gives way to the takeover for up to a second. | Keeping the whole checkpoint's task across generations needs every step of it to follow the topology. Resuming a half-written file needs its merge's state. |
| **History counts only as far as compaction would free it** (`dataflow::worker::image`). It is the measure that sinks already used. | A higher limit would still be passed by a long enough load. |
| **A producer goes back to its first node** once that gives its last number, at most once in 10 s. Only a member can give it. | The list of evicted nodes says nothing of one that is drained, starting or cut off, and depends on how the client spells addresses. |

A producer goes back only while it writes. An idle one that opened a new stream would take its name back from a successor.
The Rust client leaves its stream at once and sends the unanswered batches again, as after a failure. The Python client lets its stream end, which is how it changes columns too.

## What each gives by itself

`tests/failures/test_returns.py` holds every checkpoint up, so each effect shows alone.

| | 7f0a0307 | Now |
| --- | --- | --- |
| A batch of retractions, sent after a node has returned | Committed 3.0 s after a batch that was sent 2 s later | Committed no later than that batch |
| Times that one shard's snapshot was begun, through two restarts of another node | 3 | 1 |

A worker that loads forty times what its last checkpoint had keeps that history, and one that replaces as many rows lets it go (`crates/dataflow/tests/rebuilds.rs`).

## The cost

A node that gives half its key hashes away is taken to give half its dead bytes, which is wrong if one key has all the churn. The error lasts until the next checkpoint.
A snapshot that outlasts its generation keeps its picture of the spines through the takeover. A producer that is away asks its first node one question a second.

## A wrong guess

We first tested the history with real nodes: a load that outruns the checkpoints, and then a failure. It passed on 7f0a0307 too, most likely because the tails had kept the heirs' views current.
