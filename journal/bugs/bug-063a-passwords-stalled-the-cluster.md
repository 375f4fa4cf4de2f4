# Strangers' passwords stalled the whole cluster

**Showed as:** Four connections with long wrong passwords held up writes for 8 s.

**Cause:** Each password was normalised for its quick hash, before the queue, on the threads that serve the peers.

**Fix:** The quick hash is of the raw bytes.

**Test:** `crates/gateway/src/access.rs`, `a_password_is_normalised_only_for_the_slow_hash_which_waits_its_turn`.
