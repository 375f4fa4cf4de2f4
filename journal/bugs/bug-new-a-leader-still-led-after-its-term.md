# A node said that it led for a moment after its term had ended

**Showed as:** On a very busy machine, `an_old_disk_does_not_let_a_leader_that_was_replaced_read_or_commit` failed once.
The read and the proposal had both been refused, as they must be, and the status still showed the old term.

**Cause:** Callers learn of a term's end when its channels close, and those closed just before the status was updated.

**Fix:** The status is updated first, on every way out of a term.

**Test:** `crates/consensus/tests/cluster/failover.rs`, `a_term_has_ended_in_the_status_before_any_caller_is_told`
