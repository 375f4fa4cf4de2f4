# A view of the clock forgot retained times in an outage

**Showed as:** 26 s into a `retain` of 30, a time during an outage could be read of a table but not of a view that uses
`now()`.

**Cause:** Such a view is read as of the last tick before, which was older than what it retained.

**Fix:** Workers remember the long pauses between ticks, and retain such a view from the tick before. One that starts
after an outage has ended does not know of it, and may still refuse those times.

**Test:** `crates/dataflow/tests/limits.rs`,
`a_view_of_the_clock_retains_the_last_tick_before_an_outage_until_the_outage_has_passed`.
`a_worker_that_starts_after_an_outage_retains_the_last_tick_before_it` is expected to fail.

**Cost:** Such a view and its inputs keep 2 s more history than `retain`.
