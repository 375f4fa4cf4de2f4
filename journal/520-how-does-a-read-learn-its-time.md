# How does a read learn its time, and what is left of a lookup?

## The problem

[Journal 400](400-what-should-a-lookup-cost.md) left lookups level with PostgreSQL on one node, and at a third of it on three. The aims are twice, and level.
Among several voters each batch of reads took a read index: up the tree, a round of Raft's heartbeats, and down again. Every write took one too, to confirm its catalog.

## The rule

| Option | Round trips | What it must also get right |
| --- | --- | --- |
| The read index | Two, and several turns in Raft | Nothing new |
| A prototype's: a fence from the voters, and the owner's word that the key has not changed since the asker's time. It ran at 2.6 times the read index. | One, shared with the probe | Error rows on other owners, reopened ticks, open changes of the catalog, the promise after 40003, and now staged writes, which change a table at a time that has no batch |
| The same fence, and a wait for the last tick that this node has voted for | One | Nothing, but a read would wait for the slowest member's tick |
| **Chosen:** ask the coordinator for its usual time, and a majority of the voters for their last votes, all at once | One, before the probe | Only who counts as a quorum, which `consensus::quorum` already says |

Only the last was built. It gives an exact time by the coordinator's one rule, so none of the prototype's missing clauses is a new case, and transactions, Flight and writes use it too.
It costs a second round trip for a key on another node. Clusters of more than 16 nodes keep the read index, as does any read that has had no answer for 20 ms.

The simulation catches three planted bugs: `UnconfirmedLookup` (seed 29), `UnawaitedCommit` (seed 7) and `UncheckedVote` (seed 1168), at d67d28e2. The last was not caught in 700 seeds, until a fault
paused the coordinator and let it wake with one link. Lookups there now also settle inserts that ended with 40003, and one that they don't find must never appear. **That check is weak.** Only 4 to 15 such
inserts come up in 300 seeds, and a planted bug that ignored overdue ticks was not caught in 700. It needs a tick that stays open for 13 s under a working coordinator, and then commits.

## The lookup itself

The profile of one node was flat: 25 µs, of which the kernel had 47%, the probe 14%, and the messages, the portal and the settings about 15%.

- Bind, Execute and Sync that arrive together are answered without a portal or a transaction. The Bind is read by the ordinary decoder, and the rest is compared as bytes.
- One key is probed without the set-up for thousands, and hashed once.
- A whole decimal is printed directly, and one buffer is sent with `send`, not `writev`.

These were not measured apart. Ratios to PostgreSQL on a quiet machine, as medians of three runs; [the benchmarks](1111-what-did-earlier-builds-measure.md#serving) have the method and each run.

| Clients | One node, before | After | Three nodes, before | After |
| --- | --- | --- | --- | --- |
| 1 | 0.88 | 1.02 | 0.20 | 0.34 |
| 64 | 0.91, at 57 µs | 2.02, at 30 µs | 0.32, at 98 µs | 0.56, at 59 µs |
| 256 | 1.54 | 3.36 | 0.55 | 0.89 |
| 64, beside writes | 0.53 | 1.14 | 0.17 | 0.35 |
| 256, beside writes | 1.05 | 1.89 | 0.40 | 0.60 |

The rule alone, on three nodes of a busy machine and in one run each, took a lookup from 85 to 66 µs with 64 clients, and from 810 to 533 with one.

## What we guessed wrong, and what is left

We expected the rule to be most of the gain on three nodes. It was about half. Those are not short of CPU: with 64 clients they use 2.1 of 4 cores, and wait for two round trips in turn, each through two
runtimes. To probe at the known time while that is being confirmed would make it one. That is not built. Beside writes, a lookup's share of the ticks is a third of its cost.
