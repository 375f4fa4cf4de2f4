# A disk quota is not seen

**Showed as:** With `EDQUOT` injected, a full quota stopped reads and writes until it was raised. Nothing was lost.

**Cause:** Free space is what the file system reports, which leaves out a user's or a group's quota. So nothing was refused,
and the file that is kept for a full disk was never given up.

**Fix:** When a write is refused for a quota, what the folder then holds counts as the disk's size (`store::quota`). A node measures
that again by taking room until it is refused, every 5 s while it is short and otherwise every minute. While ticks stand still it also
tries for 1 MiB each second, since the consensus log may have met the quota first. After a restart it is often the file for a full disk that
meets it, which counts too.

**Still open:** By then there is no reserve, so [few deletes fit](bug-new-deletes-are-refused-after-another-program-fills-the-disk.md).

**Test:** `crates/store/src/tests/cases.rs`, `a_disk_that_has_refused_a_write_for_lack_of_room_counts_as_full` and the next two;
`tests/memory/test_limits.py`, `test_reads_go_on_under_a_full_quota_and_inserts_once_it_is_raised`. Their quotas are imitated.

**Cost:** The write that first meets a quota can fail its tick, which is a pause. Under a known quota each weighing lists the folder,
and a measurement holds ticks up for at most half a second. For an instant it leaves no room, which can fail a write of the consensus log.
