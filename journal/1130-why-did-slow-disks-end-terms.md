# Why did slow disks end terms?

**The problem.** `test_writes_go_on_as_a_node_joins_while_every_sync_takes_a_second` failed once, with no commit for 32 s. Run 48 times at 65699153,
the same steps had an election in 11 runs, and a gap of over 30 s between writes in 4.

## The causes

1. **A leader gave a change of seats 1.5 s to be synced,** and then ended its term. So did the next leader, which inherited the change. It had heard its followers all along:
   Raft answers a heartbeat without a sync.
2. **The coordinator [holds seats back](bugs/bug-new-a-join-stops-writes-while-all-disks-are-very-slow.md) from failing disks,** which hid that. But the hold ended as soon as the median
   of the disks' last syncs seemed sound, for a single beat.
3. **A vote was asked for once, and counted for 2 s.** One that took longer to sync, or queued behind another sync, was lost.
4. **A voter with a quick disk cut elections short.** A slow one started none for a while after its vote, but granted the pre-vote that had waited behind that sync.
5. **An election took five syncs in a row.** Two only saved that it had been won, which a node drops when it reads its disk.

We first suspected the [shorter lease](1042-when-may-a-silent-machine-go-sooner.md), and followers that were too slow to be heard. Neither had to change.

## The choice

No time limit of a leader covers a sync: it waits until a change is logged, and then confirms it as any entry. A candidate asks again each second while it stands. A voter repeats
a vote that it has synced at once, so that answer is fresh, and `ANSWER_LIFE` and the [quorums](150-what-quorum-survives-old-disks.md) are as they were. A voter grants no pre-vote
while it would start no election itself. That an election was won is kept in memory. The hold on seats lasts until the disks have seemed sound for 6 s. No message or file has changed.

| Not built | Why |
| --- | --- |
| A longer life for answers on slow disks | A repaired disk would count as bad for longer, and by a figure that nobody can check. |
| Candidates that ping their voters, and hold them back while one syncs | It needs another bound for a disk that hangs. A quorum for a pre-vote must include the slow voter anyway, so its refusal is enough. |

## The numbers

One writer for a minute, in a development build. Up to 24 clusters shared four cores, on a machine with 100 to 170 runnable threads. The figure is each run's longest gap between acknowledged writes.

| Each sync | Event | Build | Runs | Median | Worst | Runs with an election |
| --- | --- | --- | --- | --- | --- | --- |
| 1 s | A node joins | Before | 48 | 7.2 s | 43.4 s | 11 |
| | | With the log's changes alone | 48 | 7.5 s | 18.2 s | 0 |
| | | With the longer hold too, beside the simulation | 48 | 7.3 s | 11.4 s | 0 |
| 1 s | The coordinator is killed | Before | 6 | 16.7 s | 16.9 s | All |
| | | With the log's changes | 24 | 15.4 s | 16.3 s | All |
| 2 s | The coordinator is killed | Before | 3 | | No write in 90 s | None was elected |
| | | With the log's changes | 8 | 26.0 s | 32.6 s | All |
| 2 s | None | After | 4 | 7.2 s | 8.1 s | 0 |
| 3 s | None | After | 4 | 9.1 s | 12.0 s | 0 |

The two worst runs without the longer hold were the two that changed seats. The log's changes were not measured apart, but for one: a leader no longer forgets a follower whose append has timed out if that has since
answered a heartbeat. A voter that restarts on a disk of 2.2 s is now warm after 9 s of its test, where it took 13 to 18 s (8 runs each).

**Still open.** A write has 15 s, and from 2 s a sync, or across an election at 1 s, it can need more.

**Tests.** `crates/consensus/tests/cluster/slow_disks.rs`, whose three tests fail at 65699153, and `crates/control/src/simulation/seats.rs`.

## What the simulation met

These changes move every seed. With them on top of 65699153, two seeds failed for reasons outside the log, and neither gave a wrong answer.

- Seed 358, of 400: `totals` was emptied for being 7 s behind, as [once before](1122-do-the-promises-hold-with-derived-increments.md#what-failed), though the seed feigns under 1 ms of CPU time.
- Seed 23 with `SIMULATION_STAGED`: a replica worked out an increment that differed from its owner's, and so fetched it whole. During that checkpoint a node had restarted, another had joined,
  and part of a view had been computed again from its tables. Which spine differed was not found out.
