# Do the promises hold with derived increments, new sorts and claims beside locks?

Three changes to the core were each tested alone: replicas work increments out, `trace` copies and sorts texts differently, and [long writes are staged beside locks](1070-who-knows-what-a-write-replaces.md).
They were then checked together at dde8e741, and again with the relief of slow machines, all but its last commit. The machine had 100 to 380 runnable threads, so nothing here is about time.

## By reading

| Question | Answer |
| --- | --- |
| Can a copy hold other rows than its owner's? | A section that was put together counts only with the owner's digest. Hot keys, staged rows or a trailing view can at worst have it sent whole. |
| The digest does not cover the owner's new way to cut an increment. Does that lose a time? | Its two reads cover the same times as those that they replace. |
| Can equal rows fail to cancel, now that sorted input skips the blocks? | Windows end only between key hashes. Comparing and hashing did not change. |
| Can a rollback take back a commit that was made beside the claim? | A span begins after the claim's tick, and from then on a lock's holder waits. |

## By running

| | |
| --- | --- |
| Simulation | 420 new seeds passed. 70 of them had five more kinds of clients at once, and 17 machines were relieved. The 8 pinned seeds passed, and 15 of the 16 planted bugs were caught. |
| Clients' records, four runs under faults | No wrong answer and no lost write. In two, the recorder resumed subscriptions by a bare time, which is refused. Two more, with `trust_time`, kept every promise that they exercised. |
| Six nodes in three zones, three runs | Texts of 0 to 3,000 characters that differ in one, rows of 600 kB replaced beside transactions, a hot key, `ALTER`, and the loss of a zone with and without its disks. Tables and four views equalled a model after each fault. All copies of 594 snapshots were the same, and none had to be sent whole. |
| A source that replaces large rows | It had no test. Now it stays within 320 MiB, where 8e0aceb0 took 361. |

## What failed

At dde8e741, seed 223 with `SIMULATION_LOOKUPS` fails with no planted bug. Seven seconds after a node joins a calm cluster, the view `totals` is emptied for being 11 s behind, and its reader is told 55000.
The manual allows that for a costly view, and the simulation's clients do not. No answer is wrong. Why so plain a view counted as costly is not known, nor whether these changes have a part in it.
The seed passes with the later commits, which shows only that it has moved. It is also the seed that failed with `UncheckedVote`, so that bug does not count as caught.

At 21919265, seed 630 with `SIMULATION_LOOKUPS` failed in the same way. That seed feigns 5 ms of CPU time between any two readings of a thread's clock, and a view's cost is measured by that clock.
So in such seeds the clients now accept the refusal, and count it. Seed 223 now feigns 0.1 ms. What it feigned at dde8e741 was not looked up, so its failure stays among the sightings, and such seeds still allow no refusal.
