# A node that starts with every shard can pass its memory limit

**Showed as:** Three nodes of 384 MiB were killed so that [one inherited every shard](bug-new-a-full-node-refused-an-ordinary-step-of-a-view.md), and the shards just
fitted. After the cold start, under the audit's load, it reached 399 MiB in one of four runs at be0037a. This was a development build, with 90 MiB of resident code.

**Cause:** Loading stops at 88% of the limit, and a node that has only just started has yet to take what serving needs, here about 90 MiB.
Unread chunks are reserved, but that takes their room, and they are loaded all the same. It lasts until the shards have moved, some seconds later.

**Fix:** In part. Chunks are no longer loaded ahead of need past 92%. Merges and reads still load them, and a node has since reached 401 MiB.

**Tried:** A node that had just started offered its remaining shards to a node that owned less, as soon as it passed 75%. Peaks were at most 348 MiB in four runs.
But in three cold starts of nodes of 540 MiB, one refused a `count(*)` for want of memory, and another weighed 459 MiB where 358 is usual. We did not find why, and undid it.

**Test:** `crates/node/src/copies/restore.rs`, `chunks_are_not_loaded_ahead_of_need_into_a_node_that_is_at_its_limit`. The rest is
`tests/known_bugs/test_cold_start.py`, which is expected to fail, and does so only now and then.
