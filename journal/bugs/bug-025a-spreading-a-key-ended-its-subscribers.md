# Spreading a hot key ended its subscribers

**Showed as:** A subscription ended when a key with 200 MB of rows was spread (case 25a).

**Cause:** A row that moves comes to the subscriber's node from two owners, and all such rows were added up there at once.

**Fix:** They are added up in several passes if they don't fit. See [162](../162-when-is-a-key-too-large-to-spread.md).

**Test:** `crates/node/src/read/consolidate.rs`, `moved_rows_that_do_not_fit_at_once_cancel_in_several_passes`.
