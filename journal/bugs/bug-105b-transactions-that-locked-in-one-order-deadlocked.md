# Transactions that locked in the same order deadlocked

**Showed as:** A transaction that held one table and asked for a free one stood still for 20 s, and failed.

**Cause:** It was queued behind a request for both tables, which waited for it.

**Fix:** In c57a5c8. A holder's request waits only for other holders.

**Test:** `crates/node/src/write/locks.rs`, `a_holder_passes_those_that_wait_for_it_and_is_refused_only_in_a_circle`.
