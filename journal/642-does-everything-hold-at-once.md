# Does everything hold at once?

**The problem.** Spilling, tails, the short path, `ALTER`, sources, sinks and backups each had fault tests of their own. No run had them together, and the list of promises
([641](641-which-of-the-first-promises-were-kept.md)) was older than all of them. [The new list](../tests/PROMISES.md) and the full audit are by a model that wrote none of the engine.

## How the audit was extended

One option was a test for each pair of features, with invariants such as "the balances add up". Those miss an answer that is consistent but stale. We instead turn each new
output into one of the two events that the checker already compares with SQLite:

- A sink's table, and every view of a restored backup, is a read of a past time.
- A sink's topic is a subscriber.
- A replaced view names its version in each row, and the checker puts that into the query.

Only sources, lists and lookups needed checks of their own, since no client learns the time of their writes or reads. Each new check has a forgery of a true record that it must catch.

## The runs

All used release builds, on one machine with one to eleven times as much work as cores. The final engine is that of de32317. **No answer was wrong, and no write was lost or doubled.**

| Engine | Seed | Nodes, copies, workers | Seconds | Kills and pauses | Updates, millions | Answers; lookups; subscribers' times | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 92229cc and one change | 6401 | 4, 3, 1 | 538 | 67 | 19 | 9,185; 5,656; 103,963 | all kept, with no column dropped |
| 4bd41fb | 6402 | 3, 3, 2 | 602 | 79 | 19 | 11,299; 8,046; 164,488 | findings 2 and 3 |
| 4bd41fb | 6403 | 5, 2, 1 | 438 | | 15 | | ended by our own mistake; two waits of over 17 s |
| 2cb1902 | 6403 | 5, 2, 1 | 608 | 56 | 18 | 7,642; 3,316; 74,571 | all kept |
| **final** | 6402 | 3, 3, 2 | 687 | 75 | 18 | 10,091; 5,631; 140,750 | finding 3, three times; a false alarm |
| **final** | 6404 | 5, 3, 1 | 758 | 99 | 27 | 12,604; 7,825; 169,365 | all kept |

Each of the last two met all 21 scenarios. Together they had 38 replaced views, 8,158 times of sinks, 44 backups and dumps, six restores, two upgrades, and up to 440 MB of spilled rows. Only the last three had frames, `lag` and percentiles.

| Other check | Engine | Outcome |
| --- | --- | --- |
| The simulation, in eight modes. Half of its seeds spill nearly everything. | 46d6981; 4bd41fb; 15f5e14, which is the final engine with one unused library | 1,200; 11,900; 22,400 seeds, with no failure. **The aim was 200,000.** At 1.3 to 1.9 seeds a core-second, that takes 30 to 44 core-hours. |
| An hour's soak, with 59 faults and 188,000 updates a second | 4bd41fb, **not the final engine** | Right answers. Memory, disk, threads and open files did not grow: the two nodes that were never restarted went from 288 MiB to 281 and 279. It was not fresh, with a p99 of 10.5 s, but its faults stop two nodes of four for up to 10 s. |
| 272 outside reproductions of earlier bugs | final | None was present, and 271 were absent. Case 110a could not make its load on the busy machine. Nor could it when run again alone. It was absent at 4bd41fb. |

Some of those cases' set-ups were changed for today's defaults: grants, `on_conflict` and an isolation level. Three wait for memory to fill, and passed 5 GB of disk instead. We capped their data, so
54a, 116 and 200 show less than they did: 200 no longer meets a refused write.

## Findings

1. [A batch that was sent again after an `ALTER` was refused](bugs/bug-new-a-resent-batch-was-refused-after-an-alter.md), as not applied, though it had been. The first full run met this within 20 s. It is mended, unless the batch also comes in another Arrow encoding.
2. [A small, busy node refused writes](bugs/bug-new-a-small-busy-node-refused-writes.md) while its disk was empty. The final engine did not. No check objected to the refusals themselves, as they are a documented error.
3. [A lock's queue has no deadline](bugs/bug-new-a-locks-queue-has-no-deadline.md). It is open.

**Our own mistakes.** With two copies on five nodes, a partition cut off both copies of some shards, and the run still demanded service. It now cuts off fewer nodes than there are copies.
In the false alarm nothing was acknowledged for 80 s. For 76 of them all nodes were down while the audit itself copied two disks back. Service returned 3 s after they were started.

## The fault tests that were changed

| Test | Verdict |
| --- | --- |
| Millions of upserts in one statement | Its first replacement was weaker, and was mended. It has the old workload, but counts progress and no longer bounds a wait at 2 s. The old test passed at 4bd41fb. |
| `test_staged_rollbacks.py` | Stricter. 320 MiB must pass, and only a lack of memory is still excused at 256. |
| `test_upgrades.py`, `test_takeover.py` | They follow the new promise, that another build's views are kept. The slow read in an upgrade passes because nothing is rebuilt under it. |
| The simulations of nodes and of the coordinator | As strict or stricter. They gained cases and a planted bug, and one expected failure must now pass. |

## Not checked

Separate machines; losses of power and wrong clocks together with the new features; TLS and S3 in a full run; Apache Kafka; expiry, sequences, session windows and migration under these faults. The upgrade was to a patched copy of the same build.
