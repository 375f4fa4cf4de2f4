# Five windows of months were too complex for a view

**Showed as:** A view with five counts such as `count(*) FILTER (WHERE at > now() - INTERVAL '3 months')` was refused with 54000.

**Cause:** Each such comparison became seven: a first tick, and both ends of [three gaps](../034-how-does-a-view-follow-the-clock.md). That was so even
for `current_date`, which has no gaps.

**Fix:** A gap is one schedule with two ends, and there are none if either side is sure to be a midnight. The limit on a plan's size stays, and
the guide says what a comparison counts for. One that moves `now()` by months twice has gaps within gaps, and may still pass that limit. Six such
counts now fit, and 28 with `current_date`, where four did.

At first any `coalesce(a AND b AND ..., false)` became one schedule, which refused views of eight such comparisons that 1e53fc6 took: the choice of the
latest start tripled in size with each. Now only two are joined. That choice is also made by halves, so a `WHERE` takes 16 where it took seven.

**Test:** `crates/sql/tests/sql/time.rs`, `a_view_may_count_by_several_windows_of_months`, the one before it and the one after it.

**Cost:** Such views have other plans than at 1e53fc6. An upgrade builds every view again anyway.
