# A cold start gave a hot key to a node without room

**Showed as:** In the coordinator's simulation, only one of three nodes had the memory for a hot key of its own. It inherited every shard, and all three
started again. The start never ended: `the shards of host:2 don't fit in its memory`. No release had this bug.

**Cause:** To [spare the overloaded node](bug-new-a-node-with-every-shard-can-pass-its-memory-limit.md), all its shards were dealt out again in turn, also those that
it would have kept. Shares were then even by width, so nothing moved back.

**Fix:** Such a start only makes the moves that were planned anyway, without waiting for their copies to fill. It drops no copy.

**Test:** `crates/control/src/simulation/capacity.rs`, `a_cold_start_leaves_a_hot_key_with_the_only_node_that_has_room_for_it`.

**Cost:** None.
