# A full disk cut the time to resume to three seconds

**Showed as:** While inserts were refused for a full disk, a subscriber of another table could not resume after 7 s.

**Cause:** Every hold was shortened whenever writes had no room, whatever was short.

**Fix:** A disk that has stayed full shortens no hold. They are still shortened for memory, and for the ten seconds or
so in which writes wait before they are refused, since a vote does not then say what is short.

**Test:** `crates/node/src/read/holds.rs`, `a_full_disk_leaves_a_subscriber_its_whole_window`

**Cost:** Deleted rows that a stalled reader holds can leave a full disk up to 17 s later.
