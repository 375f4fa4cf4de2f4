# A wait for a lock counted as an outage

**Showed as:** 57P03, "ticks have been standing still", three times in a fault test on a busy machine, a minute after the last fault.
Its record has a tick at least every 1.5 s. Each statement had queued for a lock for over 10 s. An `UPDATE` that waits
14 s behind an open transaction shows it too.

**Cause:** A read gives up after 13 s if half of its request's time was lost to failures (`node::patience`). All the request's
earlier waits counted as lost, also those for a lock or for room.

**Fix:** They count only if a generation has ended, or ticks have stood still, since the request began.

**Test:** `crates/node/src/patience.rs`, `work_after_a_long_wait_for_a_lock_is_given_up_only_if_ticks_stood_still_during_the_request`.

**Cost:** None.
