# A paused view with `retain` pinned its tables' history

**Found by:** two models, one that tested views from outside and one that checked records of requests.

**Showed as:** A table with 0.5 MB of live rows stored 113 MB after 25 s, for the sake of a paused view with `retain = '1 day'`.

**Cause:** Each view's `retain` was passed on to all that it reads, whether or not it was paused.

**Fix:** A paused arrangement retains nothing.

**Test:** `a_table_keeps_history_for_a_retained_view_only_while_that_is_not_paused` in `crates/dataflow/tests/rebuilds.rs`.

**Cost:** A view that resumes has only the history that its tables have kept for other reasons.
