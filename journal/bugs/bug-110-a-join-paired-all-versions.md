# A join that caught up paired every version with every other

**Showed as:** A view that joins two changing aggregates fell ever further behind (110a), and with `retain` was never
rebuilt after a restart (110b).

**Cause:** Over a span of many ticks, each of a key's updates met each update of the other side. That is quadratic in
the history.

**Fix:** c57a5c8 had mended it. A long history is replayed in order of time (`dataflow::linear::replay`).

**Test:** `crates/dataflow/tests/recomputation/histories.rs`,
`a_long_history_costs_a_rebuild_its_length_in_short_steps_and_costs_a_tick_nothing`
