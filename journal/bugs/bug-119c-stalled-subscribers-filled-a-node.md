# Subscribers that had stopped reading filled their node

**Showed as:** About forty stalled subscribers to a table of 4 MB took a node of 512 MiB to where it refused connections
for good.

**Cause:** Each kept the rest of its time's changes for as long as its connection lasted.

**Fix:** A subscriber keeps one small piece. The rest is dropped once it has stalled for a lease within a time, if its
node is above the 55% mark, or for 3 s above the 75% mark. Without the second rule, fifty that stalled within 12 s had the
node refuse connections until their leases ran out.

**Test:** `crates/node/src/read/stalls.rs`, `only_a_long_stall_within_a_time_frees_its_rows_and_ends_the_subscription`
and `a_stalled_subscriber_gives_way_soon_on_a_node_that_is_about_to_refuse_queries`

**Cost:** Such a subscription ends with 72000, even if its relation has `retain`. It can be resumed.
