# DROP did not free a full disk

**Showed as:** The disk stayed full after its table was dropped.

**Cause:** Only a new base frees a dropped table's files, and there was no room for one.

**Fix:** Small bases may take the room that is kept for the log.

**Test:** `crates/store/src/space.rs`, `only_small_bases_may_take_the_last_room_of_a_disk`. It covers the rule only.
