# A view refused months of now() as a date

**Showed as:** `d < date_trunc('month', now())::date` and `d < (now() - INTERVAL '1 month')::date` were refused in a materialized view with
0A000, though the guide allows the time to be moved, cut and cast.

**Cause:** `without_calendar` said such comparisons in plainer ones only if the clock was a timestamp all the way down.

**Fix:** It also undoes a cast to or from `DATE`, and the adding of days to a date (`reaches_date` in `maintain/clock.rs`).

**Test:** `crates/sql/tests/sql/time.rs`, `a_date_leaves_a_window_of_months_at_exactly_midnight` and the one after it.

**Cost:** As without the cast, a row whose date is beyond the range of timestamps is an error in such a view.
