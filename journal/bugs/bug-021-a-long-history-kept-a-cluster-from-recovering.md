# A top-ten view with a long history kept a healthy cluster from recovering

**Showed as:** After a restart, or one crash during a long read, workers were evicted in turn and no write was taken (cases 21a to
21c).

**Cause:** For each time in a key's history the reducer went through all of the key's updates, in one step. Joins did the same.

**Fix:** A key's rows are sorted once, and its updates are replayed in order of time, in steps that yield. See
[155](../155-what-should-a-long-history-cost.md).

**Test:** `crates/dataflow/tests/recomputation/histories.rs`,
`a_long_history_costs_a_rebuild_its_length_in_short_steps_and_costs_a_tick_nothing`.

**Cost:** In one measurement a maximum took up to a quarter more CPU time in live ticks.
