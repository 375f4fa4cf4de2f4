# Writes went to a deleted file after repair

**Showed as:** a running node's files were deleted. It reported repair, but later writes were on one disk only.

**Cause:** damage did not end the open segment of the log.

**Fix:** since c57a5c8 a segment in which damage is found is never appended to again. The consensus log, the charter and the identity
are now written again too: see [the next bug](bug-074-damage-to-the-consensus-log-was-never-repaired.md).

**Test:** `crates/store/src/tests/cases.rs`, `once_the_open_segment_is_found_deleted_ticks_go_to_a_new_one`.
