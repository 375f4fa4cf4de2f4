# A disk passes three times its live size under fast churn

**Found by:** a model that checked the promises against real clusters.

**Showed as:** A table of 63 MB was rewritten four to seven times within seconds. Beyond the allowance of 32 MiB, a disk peaked at 7 to 14
times that size. In the run that timed it, it was within three times again 7 s after the table was consolidated.
[At full size](../../docs/results.md) disks reached 3.15 and 3.7 times, under an earlier rule.

**Cause:** The log is freed only when every shard has a new snapshot, and a snapshot holds whatever has not been compacted yet. The
[rule for snapshots](../092-when-are-snapshots-due.md) allows for 3 s of log, but input is not slowed for it until the disk is nearly full.

**Fix:** Two rules, of which the first makes the second cheap.

- **Snapshots leave out history that no reader holds,** once it passes a tenth of the live size (`Worker::lean_image`). Subscribers, sinks, statements and `retain` all say in the votes what they need.
  The 3 s that every relation kept besides were most of each snapshot. For 16 s after a new generation they are still saved, since a subscriber's node may have failed before it voted.
- **Retractions may run only a third of the live size ahead of the last checkpoint** (`replicas::churn`). At half of that an owner asks for one at once. At all of it, large writes that retract wait for it:
  a batch for up to 5 s, and a statement for 2 s. Inserts and small statements never wait. The signal is a value of the votes' headroom, so no message changed.

With only those, a producer that did not wait for its acknowledgements still reached 4.05 times. So a tick takes only a third of that allowance, and chains are kept shorter while writes have to wait.
Shortening them whenever increments were large wrote more to bases than to the log under ordinary churn, and was undone.
A worker that has lost half its live size asks for a checkpoint at once, and not after 10 s.

A model that attacked this fix found that new keys for one table waited 5 s for another's churn, since any upsert may retract. Now only the tables wait that have lately retracted much, as the writer's node sees it in its own shards.
So a table whose churn all fell on another node's shards was not slowed, and nor was any that was written through a node that owned nothing.
The owner that is behind therefore names the tables in its vote, as one bit each of 64. A table that shares a bit with one of them waits too.

Two nodes, debug builds, and a machine with three times as much work as cores, so the times are rough. The disk was weighed every 50 ms.

| Load | Peak before | After | It took before | After |
| --- | --- | --- | --- | --- |
| 60 MiB rewritten four times, by signed rows | 9.0 times | 2.37, 2.36 | 8.6 s | 14.4, 6.4 s |
| By upserts | 9.2 | 2.51 | 9.1 s | 14.2 s |
| By a producer that does not wait | 10.9 | 2.52, 2.45 | 3.8 s | 7.0, 6.1 s |
| 4 MB rewritten 20 times | 29 | 0.53 | 14.1 s | 3.9 s |
| Back within three times after a `DELETE` of nine tenths | | | 3.9 s | 0.9 s |

**Cost:** Churn at full speed goes only as fast as checkpoints, which here took up to twice as long. A client that holds nothing, and asks for a time of the last 3 s just after a takeover under such churn, gets `OUT_OF_RANGE`.
Each checkpoint begins one tick later.

**What no fix can cover.** Until a `DELETE` commits, the disk must hold all the rows that it deletes, and at that moment the live size falls. So one write that changes most rows passes the bound until the next checkpoint.
History that a reader holds is on the disk as it is in memory. And if a checkpoint takes over 5 s, the batches that have waited that long go in, since they would otherwise fail.

**Tried before,** while snapshots had all history, on the load of the test:

| Inserts wait | Runs | Peak | The load took | Its longest write |
| --- | --- | --- | --- | --- |
| never | 1 | 8.5 times | 6 s | 0.2 s |
| while the log is over 16 MiB and a tenth of the snapshots | 1 | 7.9 times | 14 s | 1.1 s |
| while log and snapshots are over about twice the live size | 2 | 2.4 times | 119 and 141 s | 11 and 33 s |
| evenly, so that two snapshots with their history would fit | 1 | 3.2 times | 56 s | 2.8 s |

The first fails because snapshots hold the history that subscribers may resume from: 3 s of it, and 16 s more after each new generation.
The second keeps the bound, but has to wait for that history to pass, so it stalls writes on a disk with room to spare, and would stop them
under `retain`. The third never stalls for long, but it allows only so much churn a second as the live size has room for. Rewriting a table of 4 MB
20 times took 44 s, against 2 s without it. A small table that changes fast is an ordinary load, and its producers would fall behind without end, so none was kept.

**Test:** `tests/disks/test_churn.py`. `views_are_right_at_every_time_that_is_left_when_snapshots_lack_the_history_that_nobody_held` in `crates/dataflow/tests/recomputation/main.rs` takes shards over from such snapshots.
