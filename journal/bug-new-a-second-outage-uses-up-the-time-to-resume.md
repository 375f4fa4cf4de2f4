# A second outage uses up a subscriber's time to resume

**Showed as:** In a unit test, with 9 s of service between outages of 40 s, a subscriber that the first outage cut off
could not resume after 15 s of service. It had those 9 s, and 4 s after the second outage.

**Cause:** The 15 s run by the clock from when the cluster is ready, also through a later outage (`control::retention`).

**Fix:** None. Counting only service would keep 19 s of ticks however often failures come, for each rebuild to replay,
which `the_more_of_the_time_is_outage_the_fewer_ticks_are_kept` forbids. A subscriber that keeps asking does resume.

**Test:** `crates/control/src/retention.rs`, `a_subscriber_has_fifteen_seconds_of_service_however_many_outages_follow`,
is expected to fail.
