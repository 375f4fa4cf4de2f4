# A slow expression got workers evicted in turn, and its view could not be dropped

**Showed as:** With a costly pattern in a view, no node could drop that view for 45 s (case 02a).

**Cause:** A step was bounded by its count of rows, 32,000, however long each took.

**Fix:** Steps are measured in CPU time. Rows are taken in slices that grow only while they are quick, and a slow view trails the
ticks. See [156](../156-how-is-a-step-bounded-when-rows-say-nothing.md) and
[157](../157-what-may-all-of-a-ticks-views-cost-together.md).

**Test:** `tests/views/test_costly_views.py`, `test_a_view_that_needs_minutes_for_one_write_does_not_hold_it_up_and_can_be_dropped`;
`crates/dataflow/tests/work.rs`, `an_expression_that_turns_slow_takes_short_steps_and_leaves_the_tick_to_the_other_views`.

**Cost:** A cheap view can be pushed out of one tick by a costly one.
