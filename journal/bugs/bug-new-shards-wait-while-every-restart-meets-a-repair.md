# Shards wait while every restart meets a repair

**Showed as:** In the coordinator's simulation, 12 nodes restart 9 s apart while every tick takes 0.6 s or more. After eight restarts, four nodes were waiting for their shards. Real waves had up to 23 s between two switches ([960](../960-why-did-a-wave-of-restarts-pile-up.md)).

**Cause:** Not known. We read from the code that a switch waits until no shard is short of copies, and a node until every copy of its shards is whole. But with either wait taken out, or both, the test fails at the same moment.
What is left is the wait for calm, which begins only once a node is filled, and afresh after each switch. With loading and a checkpoint, that takes longer than the gap between two restarts.

**Fix:** None yet.

**Test:** `in_a_wave_of_restarts_shards_move_back_though_ticks_are_always_late` in `crates/control/src/simulation/repair.rs`, which is expected to fail.
