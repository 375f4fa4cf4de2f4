# Why did a different test fail each time?

Four of five whole runs failed, each in another test. With some 1,650 tests, a race that is lost once in a few hundred runs is enough for that.

| Option | |
| --- | --- |
| Run a failed test again | It would have hidden the bugs below. |
| Run the suite until each race shows | A run takes a quarter of an hour on 32 cores, so only the commonest would. |
| **Read the tests for races, and run them on a starved machine** | At a load of 200 to 600 on 32 cores, a gap of a millisecond lasts for tens. But each failure must be judged from the nodes' logs. |

## Three were bugs in the engine

**A refusal for want of memory could end after 0.2 s.** It should last 15 s unless much is freed. A node gave its freed memory back to the system only once it was refusing, and we think that
this dip made it forget that writes had filled it. The rule that spares small writes then opened the valve, whatever its state. A test that fills a node and then expects an `INSERT` to be refused
saw it succeed once in eight runs, and the log of another run has a refusal of 0.4 s.

Our first guess had been that the second node had not heard yet, and we gave it 2 s. Now freed memory goes back once writes have waited for a second, which is before any refusal,
and such a dip can't end a refusal of inserts. Ten runs of ten passed with a first form, which kept refusals of deletes steady too. We wrongly blamed that form for the next bug, and narrowed it to inserts. Three runs of three passed then.
We did not try the two changes apart. The cost: a refusal whose cause has gone, but freed little, now lasts its 15 s.

**Indexes could fill a node so that it refused the delete which would empty it.** Deletes stop at 88% of the memory, but views that had grown since inserts stopped were shed only at 92%.
One row of 3.8 MB in a hundred indexes could end between the two, and no view was shed. At a load of 270 the test failed three runs of eight with the old program, and four with the change above.
Such views are now shed at 88%. Twelve runs of twelve passed.

**A shard that had been split could be backed up whole.** A backup builds on the last unless that one's pieces are twice the shard's size. Each half of a shard counted all of its parent's pieces,
which is just that much. The test passed only while the halves held some history too. When they held none, three backups sent 17.7 MB, against a limit of 4.1.
Up to four parts now share a piece's size. Ten runs of ten passed. The cost is that a restore reads such a piece once for each part.

## The rest were in the tests

| Where | The race | Now | Seen to fail |
| --- | --- | --- | --- |
| `Node.pause` | `SIGSTOP` acts only when a thread next runs. Tests then wrote to a "paused" majority, or copied a folder that was still changing. | It waits until the process has stopped. | no |
| The shared cluster | Users, producers and logs outlast a test, and files come to a process in any order. | Each file has its own. A test that killed one of its nodes starts a cluster. | with another such test |
| A rolling upgrade under load | A node was killed just after subscribers had asked for snapshots. That ends a read, as documented. | Snapshots come first. | in its neighbour |
| Resuming after a view has lagged | The work was sized by the clock over half a second. It took about 30 s for 9, and a subscriber has 15 to return. | It is sized by CPU time, and the subscriber returns in time even if the view still lags. | yes |
| Three forgeries of the audit's record | The chosen event could break no promise: an "old" answer from after the last write, a missed commit that had been in doubt, a status from before the eviction. | Each chooses one that does. | no, but 2 records of 10 had no such older answer |
| Large values from PostgreSQL | It searched one node's whole log, which had other tests' lines. | It counts the new lines of all nodes. | no |
| Benchmarks that start together | Each looks for free ports from its process id, and two ids that are 103 apart overlap. | All but one are told their ports. | no |

## What was only starvation

At loads of 380 to 900, spilling nodes left ticks open for 13 s, a full audit's backup took over 180 s, requests waited 17 to 19 s, and several tests ran out of their 300 s. We changed none of those limits.

Once in eight runs at a load of about 340, the rolling upgrade computed three more views from their tables. The last checkpoint was 17 s old at the restart. A worker lets go of its history at half its live size,
but asks for a checkpoint only at 4 MiB or after 30 s, so a small one can be without either. We first let the test excuse that cause, and let its subscribers resume. Review found both less strict, and they were undone.
A floor on the history would break the bound of three times the live size for small tables. Earlier checkpoints for small workers are untried.

## What was sound

The random queries are the same under three of Python's hash seeds, and every Python package is pinned. We found no test that depends on the day.
The crates' tests that use real time or fresh seeds passed 85 runs of 86. In the other, at a load of 500, the demo's six seconds ended before it had drawn its views.
