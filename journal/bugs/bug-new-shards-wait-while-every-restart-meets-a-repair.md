# Shards wait while every restart meets a repair

**Showed as:** In the coordinator's simulation, 12 nodes restart 9 s apart while every tick takes 0.6 s or more. After eight restarts, four nodes were waiting for their shards. Real waves had up to 23 s between two switches ([960](../960-why-did-a-wave-of-restarts-pile-up.md)).

**Cause:** Read from the code, and not confirmed. A switch waits until no shard is short of copies, and a node waits until every copy of its shards is whole. The next node to restart holds some of those.
So a switch needs a checkpoint to end between one repair's end and the next restart, and late ticks leave no such moment.

**Fix:** None yet. A node that has already waited through another's return could take the shards that are filled, even during a repair. [310](../310-how-does-repair-outrun-trouble.md) found that this lengthens repairs, but new owners were cold then.

**Test:** `in_a_wave_of_restarts_shards_move_back_though_ticks_are_always_late` in `crates/control/src/simulation/repair.rs`, which is expected to fail.
