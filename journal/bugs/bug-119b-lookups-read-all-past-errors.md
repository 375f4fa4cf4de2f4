# Each lookup read the whole history of errors

**Showed as:** Once a view with `retain` had had 800,000 bad rows, all put right, 48 readers caused four new generations
in 20 s.

**Cause:** Each lookup added up all retained error rows, on a thread that also serves heartbeats.

**Fix:** The search runs on another thread, and readers share its result until the error rows next change.

**Test:** `crates/dataflow/src/reader.rs`, `readers_of_times_after_the_last_change_to_the_errors_share_one_search`, and
`crates/dataflow/tests/limits.rs`,
`each_time_has_its_own_errors_whatever_was_found_for_another_or_in_a_tick_that_was_discarded`
