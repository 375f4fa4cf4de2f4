# Who knows what a write replaces?

A tick reads and retracts the rows that its upserts replace, so a batch of 1 kB can cost 450 MB, or minutes of a slow disk. The sender estimated that from its own shards. Four known issues came of it: another
node's slow disk went unseen, a source's write was never staged, nor was any beside a transaction, and five nodes could each take all of a disk's last room.

## Where the owner says no

| | |
| --- | --- |
| In the tick's verdict: an owner resolves within what it has reserved, and refuses the rest | The first plan. Not built. Two ticks are open, so a producer's next batch is already in a tick when the last is refused. Its number, and the partial sums that travel with it, would have to be taken back too. A refusal must be all or nothing, which is one more exchange for every tick that may have one. |
| Retractions go to disk | A tick is one record of the log, which every copy holds whole. |
| **Before the tick: the owners are asked** | Each answers from its own chunks, and times its own disk. The answer is by shard, so the sender knows the fullest disk's share and not only the average. |

Nobody is asked unless the votes say that a table has rows on disk, or wide ones. So a stream into a resident table pays for one look at the last commit. The question carries the bounds of the keys, which spares a rising load the
filters of all older runs: those were a tenth of its profile. At most 32 owners and 65,536 keys are asked about, and stand for the rest.

**An answer is still an estimate, and reserves no memory.** A row counts as the average of its chunk.

## A claim beside locks

A write that costs too much is staged, and that claims its table. A claim waited for every lock on the table, so two commits of different keys deadlocked, and an earlier fix simply did not stage then.

To lock the write's own keys would not do: a request names at most 4,096, since every node gets it. To look at the locks in the claim's own tick would not either, since locks are granted after a tick is sealed. So a lock can now have the *rest* of a table:
all that no other lock has. It waits for no key, and keeps new locks out. Each node knows all locks, so the writer then checks its keys against the few that others hold. If some are its own, it asks for those too.
A producer first lets go of all that it has, so it is in nobody's deadlock.

The holders' commits wait for the claim, which by then waits for nobody. **That is the cost:** a transaction that is open when a long write begins can lose its lock, after 20 s, and must be run again. Before, the same write held up every table.
A write that is long by its own size can be foreseen, and still waits for all locks.

## The disks' last room

To divide it among the nodes refuses deletes that fit, and had been undone once. To reserve at each disk takes a round to all of them, and two writes can each get half. Broadcasts already give all nodes one order. So a node takes its share
unasked, and *books* anything more. The first booking is judged as on a lone node, and later ones wait until they fit beside it. That costs two ticks, and only near a full disk.

## Tested

Three tests that were expected to fail now pass: cold upserts and large rows beside a transaction, and deletes through several nodes. A new one has the slow disk on another node. With `SIMULATION_REPLACED`, 40 seeds had 43 commits that met a claim beside
their lock, and the third seed caught a claim that overlooks locked keys. The simulation shrinks a node's share of a disk so that it books, but no mistake is planted there.

## What is left

Room for a rollback is still estimated (`undo_room`, `replicas::undo`), and no disk is preallocated. A tick's time for reads is limited by each sender, so many senders can add up on one slow disk.
