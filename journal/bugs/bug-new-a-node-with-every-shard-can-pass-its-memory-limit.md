# A node that starts with every shard can pass its memory limit

**Showed as:** Three nodes of 384 MiB were killed so that [one inherited every shard](bug-new-a-full-node-refused-an-ordinary-step-of-a-view.md), and the shards just
fitted. After the cold start, under the audit's load, it reached 399 MiB in one of four runs at be0037a. This was a development build, with 90 MiB of resident code.

**Cause:** Loading stops at 88% of the limit, and a node that has only just started has yet to take what serving needs, here about 90 MiB.
Unread chunks are reserved, but that takes their room, and they are loaded all the same. It lasts until the shards have moved, some seconds later.

**Fix:** In part. The generation that takes in a restarted node [makes its planned moves at once](bug-new-a-cold-start-gave-a-hot-key-to-a-node-without-room.md) if it would own over 1.6 times its share, and its
files are over half of what its workers can store. The others fetch what they lack, as when shards don't fit. Peaks in the case above fell from
327–386 MiB in eight runs to 227–250 in four. Chunks are also no longer loaded ahead of need past 92%, though merges and reads still load them.

**Still open:** The heirs of a single failure own up to 1.5 times their share, and keep it. If that only just fits, they pass the limit as before: up to 415 of
384 MiB, in 21 runs of 26, after a restart with less memory than the cluster had been filled with. Only the size of the files is known at a start, and that can be
several times too much. So a lower bound would make many starts wait for shards to be fetched, though they have room.

**Tried:** A node that had just started offered its remaining shards to a node that owned less, as soon as it passed 75%. Peaks were at most 348 MiB in four runs.
But in three cold starts of nodes of 540 MiB, one refused a `count(*)` for want of memory, and another weighed 459 MiB where 358 is usual. We did not find why, and undid it.

**Test:** `crates/control/src/simulation/capacity.rs`, `a_cold_start_spreads_the_shards_of_a_node_that_has_them_all_unless_it_has_ample_memory`;
`crates/node/src/copies/restore.rs`, `chunks_are_not_loaded_ahead_of_need_into_a_node_that_is_at_its_limit`. The rest ended with
[rows on disk](../380-where-do-rows-go-that-do-not-fit.md), and its test is in `tests/faults/test_faults_processes.py`.

**Cost:** A start that spreads shards waits until their new owners have fetched them.
