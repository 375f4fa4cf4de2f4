# A full disk cut the time to resume to three seconds

**Showed as:** While inserts were refused for a full disk, a subscriber of another table could not resume after 7 s.

**Cause:** Every hold was shortened whenever writes had no room, whatever was short.

**Fix:** A disk that has stayed full shortens no hold. While memory is short, or writes wait for room, a subscriber's
hold is shortened only if the history of its relation and of that one's inputs takes over a 256th of a node's memory. With
memory full, a subscriber of another table then resumed after 12 s, which c2a730b refused.

**Still open:** A subscriber with more history than that has 3 s. We tried giving every subscriber its whole window. Writes were then
refused with `RESOURCE_EXHAUSTED` for the sake of subscribers that had stalled, and `test_readers_that_stall_keep_no_memory_from_writers` failed.
Sparing only those that have left would let any reader stop all writers by leaving.

No rule for holds can mend it. When 15 s of a relation's history don't fit in memory, one of three promises must give way: the time
to resume, the limit on memory, or that a user who may only read can't stop writes. To see what the last would cost, we ran that test's writes
with no reader, on a table that retains 15 s. They were refused 65 times and waited for up to 6.4 s, against never and 0.2 s without
`retain`. Such refusals apply to every table, and any subscriber on the Postgres port would cause them, since it never says what it has
received. A subscriber that is cut short gets `OUT_OF_RANGE` and loses nothing, and a table's owner can choose otherwise with `retain`.
All three can be kept only with history on disk, which spines can't do.

**Test:** `crates/node/src/read/holds.rs`, `a_full_disk_leaves_a_subscriber_its_whole_window` and
`lack_of_room_leaves_a_subscriber_with_little_history_its_whole_window`.
`lack_of_room_leaves_a_subscriber_with_much_history_its_whole_window` is expected to fail.

**Cost:** Deleted rows that a stalled reader holds can leave a full disk up to 17 s later.
