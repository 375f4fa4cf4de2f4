# A view of the clock forgot retained times in an outage

**Showed as:** 26 s into a `retain` of 30, a time during an outage could be read of a table but not of a view that uses
`now()`.

**Cause:** Such a view is read as of the last tick before, which was older than what it retained.

**Fix:** Workers remember the long pauses between ticks, and retain such a view from the tick before. One that starts later knows only
the last tick of each earlier generation, and takes all the time between two of those for a pause. A node that loads its tables
without snapshots keeps their history by the same rule (`node::copies::load`); at first it did not, and refused those times.

**Test:** `crates/dataflow/tests/limits.rs`,
`a_view_of_the_clock_retains_the_last_tick_before_an_outage_until_the_outage_has_passed` and the next two; `tests/subscriptions/test_resuming.py`,
`test_a_view_of_the_clock_retains_a_time_in_an_outage_through_a_later_restart`.

**Cost:** Such a view and its inputs keep 2 s more history than `retain`. For one `retain` after a node starts, it keeps up to twice as much.
