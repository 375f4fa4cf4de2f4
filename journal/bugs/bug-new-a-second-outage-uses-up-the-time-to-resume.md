# A second outage uses up a subscriber's time to resume, as promised

**Showed as:** In a unit test, with 9 s of service between outages of 40 s, a subscriber that the first outage cut off
could not resume after 15 s of service. It had those 9 s, and 4 s after the second outage.

**Not a bug:** That test asked for 15 s of service. The promise is 15 s by the clock from when the cluster is ready, and up to 4 s
after an outage in which they run out. That subscriber had 53 s. Counting only service is what the engine once did, and
[a storm of failures then stopped writes for 300 s](../006-how-much-history-does-a-storm-of-failures-keep.md).

**Test:** `crates/control/src/retention.rs`, `if_the_fifteen_seconds_run_out_in_another_outage_up_to_four_are_left_after_it` and
the one before it.
