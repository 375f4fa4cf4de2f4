# Readers of one past time stopped all compaction, for ever

**Showed as:** While twelve clients kept reading one table `AS OF` a time that it retained, the oldest readable time of
another table, with no `retain`, stood still for the minute that was watched.

**Cause:** Each statement held every arrangement at its time, also those that had let that time go, and the ten minutes
were counted for each statement alone. So some such hold was in every vote.

**Fix:** A time that is no longer kept for everything is held only in the arrangements that retain it, or that are held
that far back already. No statement holds a time that was committed over ten minutes ago, plus the arrangement's `retain`.

**Test:** `crates/node/src/read/holds.rs`, `statements_hold_a_past_time_only_where_it_is_still_kept` and
`statements_that_take_turns_hold_one_time_for_ten_minutes_beyond_what_is_retained`, and `tests/subscriptions/test_readers.py`,
`test_readers_of_a_retained_time_hold_no_history_of_other_tables`

**Cost:** Clients that kept a time alive by reading it in turn get 72000 after ten minutes. They need `retain`.
