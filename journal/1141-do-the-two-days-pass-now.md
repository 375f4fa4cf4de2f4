# Do the two days pass now?

**No. The bad day passed four times in six, and the noisy day in none of three.** 65699153 passed none of six bad days, and neither of two noisy ones. But the two worst bad days were the new build's.

## How we measured

The commands are those of [1125](1125-how-do-the-two-days-go-on-the-present-tick.md), on three virtual machines of 32 cores, each with one disk for all nodes. A wrapper read the logs and `system.waits` afterwards.
On A and B the nodes also logged their checkpoints, and on B we sampled their blocked threads. **Every answer was right in all 17 days, and no subscriber was lost.**

- **Old** is 65699153.
- **1140** is that with the four changes of [1140](1140-where-do-the-seconds-after-a-loss-go.md).
- **New** is 7441a2be, which also has the changes to elections of [1130](1130-why-did-slow-disks-end-terms.md). It lacks the later ones to overload and to handovers.

Only C ran two builds in turn. B was the fastest, and compiled the program in 288 s, against 518 on A. On C, the wait for the host is that of a bad day and the noisy day after it.

## The bad day

| Machine | Build | Waited for the host, s | Worst, s | p99 by minute, s | Views computed from tables | Passes |
| --- | --- | --- | --- | --- | --- | --- |
| A | Old | 804 | **4.1** | 1.9, **2.0, 2.2** | Not kept | no |
| A | Old | 78 | **5.4** | 0.7, **2.1, 3.9** | Not kept | no |
| A | Old | 4 | 3.0 | 0.7, **2.1, 2.6** | **At least 1** | no |
| B | 1140 | 1 | 1.5 | 0.6, 0.9, 0.9 | 0 | yes |
| B | 1140 | 1 | 2.8 | 1.9, 1.1, 1.1 | 0 | yes |
| B | 1140 | 2 | 2.0 | 0.8, 1.1, 1.7 | 0 | yes |
| C | Old | 4 | 2.2 | 0.7, 0.8, 1.8 | **1** | no |
| C | New | 3 | 2.4 | 1.5, 1.1, 0.9 | 0 | yes |
| C | Old | 722 | 2.8 | 1.3, 0.9, 0.8 | **1** | no |
| C | New | 1,084 | **51.1** | **4.8, 36.9, 31.0** | 0 | no |
| C | Old | 6 | **5.5** | 1.7, **4.5, 3.4** | 0 | no |
| C | New | 24 | **9.2** | 1.8, **3.5, 8.4** | **8** | no |

- **At 51 s the host was crowded.** It took over 10 s from one core within that spike, and shards were short of copies for 96 s. Both builds of [931](931-what-became-of-the-bad-day.md) collapsed likewise.
  The old build's crowded spell seems to have fallen in its noisy day.
- **At 9.2 s it was not.** Ticks waited for several nodes' disks and for commits, and shards were short of copies for 25 s. When a machine was lost, one shard's snapshots did not reach the last checkpoint, so views
  were computed from their tables. We don't know why they didn't.
- **1140 may have had a part in that.** A snapshot's sync now waits for an append, so on a saturated disk checkpoints and repairs take longer. On C the new build was short of copies for 10, 96 and 25 s, and the old for 7, 4 and 7. We did not test this.
- On B no wait for a `core` was over 0.2 s in the spikes that we saw, against up to 2 s on A. What was left was mostly detection, and stalls of the whole disk while a checkpoint hurried.

## The noisy day

All on C. The old build had no time for seed 3. No view was computed from its tables, and no generation was uncalled.

| Seed | Build | p99 by minute, s | The slow disk, s | The silent node | The silent coordinator | Overload, million a second |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Old | 0.4, 1.6, **2.1** | **2.2** | 1.7 | **3.1** | 2.6 |
| 1 | New | 0.4, 1.4, **2.02** | **2.1** | 1.6 | **3.0** | 3.2 |
| 2 | Old, on a crowded host | 0.4, **4.2, 4.7** | **3.4** | **5.5** | **7.8** | 1.9 |
| 2 | New | 0.5, 1.8, 1.1 | **2.5** | 1.8 | 1.6 | 4.3 |
| 3 | New | 0.5, 1.9, **2.2** | **2.7** | 1.9 | **3.1** | 2.5 |

**Seed 1 shows no gain.** Batches of the steady load's last second wait behind the overload that follows, on seed 3 for 12.7 s. They count in the p99, and in no trouble.

| Seconds from the last commit, in the new build | The generation begins | Heirs have opened their shards |
| --- | --- | --- |
| The slow disk | 1.4 to 1.6 | 1.5 to 1.7 |
| The silent node | 0.7 to 0.9 | 0.8 to 1.1 |
| The silent coordinator | 1.0 to 1.3 | 1.2 to 1.7 |

So the slow disk can't be within 2 s while a node must first cost the ticks a second. We did not shorten that, since shedding for disks is what collapsed in [1030](1030-what-should-a-slow-machine-be-given.md).
After the coordinator's loss, the backlog waited for the cores of the most robbed machines.
