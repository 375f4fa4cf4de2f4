# A node said that it led for a moment after its term had ended

**Showed as:** On a very busy machine, `an_old_disk_does_not_let_a_leader_that_was_replaced_read_or_commit` failed once.
The read and the proposal had both been refused, as they must be, and the status still showed the old term.

**Cause:** Callers learn of a term's end when its channels close, and those closed just before the status was updated.

**Fix:** The status is updated first, on every way out of a term.

**Test:** That one, in `crates/consensus/tests/cluster/disks.rs`. It shows the bug only if the leader's thread loses its
core between the two steps.
