# Subscribers that had stopped reading filled their node

**Showed as:** About forty stalled subscribers to a table of 4 MB took a node of 512 MiB to where it refused connections
for good.

**Cause:** Each kept the rest of its time's changes for as long as its connection lasted.

**Fix:** A subscriber keeps one small piece. The rest is dropped once it has stalled for a lease within a time, if its
node is above the 55% mark.

**Test:** `crates/node/src/read/stalls.rs`, `only_a_long_stall_within_a_time_frees_its_rows_and_ends_the_subscription`

**Cost:** Such a subscription ends with 72000, even if its relation has `retain`. It can be resumed.
