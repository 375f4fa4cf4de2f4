# Shards do not move back in a wave of restarts

**Showed as:** The bad day of [entry 300](../300-how-little-can-a-takeover-compute.md), with 20 nodes of 5 million parcels on one machine and one disk, restarts a node every 9 s. Every answer was right, and no view was computed from its tables.

| Build | Machine | Worst freshness, s | Short of copies, s | Peak disk over calm |
| --- | --- | --- | --- | --- |
| fcb68ca | A quiet one | 3.6, 3.6, 3.2 | 6, 6, 6 | 2.9, 3.0, 2.9 |
| 7cc39c4 | Another, whose cores waited 170, 26 and 1,741 s for its host | **70.0**, 4.2, **104.4** | 124, 6, 147 | 6.3, 2.1, 5.5 |
| 72e08a1 | A third, idle | 8.3 | 11 | 2.9 |
| e32566a | The same, just before, and just after many files were deleted | **21.7** | 57 | 3.9 |

**Cause:** Probably two rules that helped [at full size](../540-does-a-bad-day-pass-at-full-size.md). In the last run no shard moved back for two minutes, where 72e08a1 moved some after most restarts. Nodes also joined up to 5 s later, and syncs took up to 0.7 s.

- `Moves::begin` takes any generation that begins with filled shards for a step of a large move, also one that follows a failure. It then waits 10 s, which is longer than the time between restarts.
- `Stragglers::is_catching_up` holds arrivals and switches back for 6 s while ticks are late. So more is repaired onto other nodes, which makes the ticks later still.

In the simulation, shards move back again once the first rule is taken out. No real run has been tried without either, and the throttle and larger increments may add to it.

**Fix:** Moves wait 10 s only after a switch that was cut short, and late ticks hold a change back for 3 s. See [650](../650-what-do-planned-changes-cost-at-full-size.md).

**Test:** `shards_move_back_while_nodes_restart_in_turn` in `crates/control/src/simulation/repair.rs`.
