# A disk quota is not seen

**Showed as:** With `EDQUOT` injected, a full quota stopped reads and writes until it was raised. Nothing was lost. A real quota was
not tried.

**Cause:** Free space is what the file system reports, which leaves out a user's or a group's quota. So nothing is refused in time,
and the file that is kept for a full disk is never given up.

**Fix:** None yet. A disk that has refused a write for lack of room could count as full.

**Test:** `crates/store/src/tests/cases.rs`, `a_disk_that_has_refused_a_write_for_lack_of_room_counts_as_full`, which is
expected to fail.
