# No write succeeds while all disks are very slow

**Showed as:** While each sync on each of three nodes took 3 s, and queued behind the others, no write was acknowledged in 40 s.
At 2 s that happened in one run of two. At 1 s each write took up to 7 s. Writes went on at once when the disks recovered.
With two nodes, of which one took 11 s for each sync, none was acknowledged in four minutes, at e6ebbe2 as at 945503b.
With three nodes at 1e53fc6, of which one took 1 s for each sync and another was dead or cut off from the coordinator, writes were acknowledged
only every 7 s, and none from the 36th second to the 60th. A slow coordinator beside a cut link is [another bug](bug-new-a-slow-coordinator-resigns-though-no-other-can-be-elected.md).

**Cause:** A tick needs several syncs in a row, and took up to 15 s. Ticks still commit, but a write that waits for one and is saved in the
next passes its deadline. No node is slower than the rest, so none is left out.

**Tried first:** Deadlines could grow with the time that syncs take, but then a request would wait for more than 15 s. Fewer syncs
were tried, with one writer for about a minute: the test sync of `control::meter` rested eight times as long as it took, and no checkpoint
began while the log's sync took over a second. With both, at 2 s, one run acknowledged every write in 8 to 12 s, and another only its first
two. At 3 s two runs acknowledged none. Neither was enough by itself, and neither was kept. A write may wait for two open ticks and then for its
own, and each syncs the tables' log and then the consensus log.

**Fix, in part:** We then logged every sync. At 1 s, three in seven were the disk's test, and half of the rest were for an empty tick that had opened just before the next write came.
From the 37th second a checkpoint's files took most of the disk. Three rules now hold while a disk takes over 0.75 s and ticks are that slow too:

- The disk is tested once in eight commits, and a checkpoint syncs one file in two (`control::spare_syncs`). The first quick tick ends that, so a disk that has recovered is not evicted by an old figure.
- One tick is open at a time.
- The next opens 100 ms after a commit, so that it takes the writes of those whom that commit answered.

Three writers sent single rows for 90 s, once for each row of this table, in a development build on a busy machine.

| Each sync | Before, with one writer | Now, with three |
| --- | --- | --- |
| 1 s, on all of three nodes | 5 of 10 failed, and the rest took 4 to 7 s | 3 of 60 failed, all at the start. The others mostly took 2 to 6 s. |
| 2 s | 7 of 8 failed | 2 of 38 failed. The others took 4 to 12 s. |
| 3 s | 6 of 7 failed | 7 of 28 failed |

**Still open.** From 2 s on, two ticks and two other syncs nearly fill the deadline. And as all disks become slow, the leader may lose its term: in 3 of 16 runs at 1 s, after which the election took 6 to 9 s.
At 2 s, two runs had no leader from then on. A voter's answer counts for 2 s, and a vote needs a sync. That limit is part of what makes quorums safe against old disks, so we left it.
We guessed that the leader resigns because its own disk is the first to be reported as slow, and had it wait 1.5 s. The term was still lost in 2 of 24 runs, so that was undone.

**Cost:** While a disk is that slow, a checkpoint takes minutes, and new copies become whole that much later.

**Test:** `tests/failures/test_slow_disks.py`, and the unit test in `crates/control/src/spare_syncs.rs`. For the rest, `tests/known_bugs/test_promises.py`, `test_writes_go_on_while_every_sync_takes_three_seconds`, which is expected to fail. It
asks for five writes in a row, since a single one is sometimes lucky.

**Since then,** a disk is [tested only while its node waits](../861-when-is-a-slow-node-as-bad-as-a-dead-one.md), and a leader resigns for its disk only if that is three times as slow as the others'.
The limit on a voter's answer is as it was, but a candidate now asks again, so [an election among such disks succeeds](../1130-why-did-slow-disks-end-terms.md). What remains is the writes' deadline.
