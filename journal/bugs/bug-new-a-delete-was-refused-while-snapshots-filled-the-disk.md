# A delete was refused while snapshots filled the disk for a moment

**Showed as:** On a busy machine, `test_deleting_is_a_way_out_of_a_full_disk` once failed with "no room for a write of 3 MiB". So did one of
two runs of its load on a disk of 110 MiB. No release had this.

**Cause:** Snapshots that are written side by side can leave under 1 MiB free until their checkpoint ends. The node then gives up its
[ballast](bug-new-deletes-are-refused-after-another-program-fills-the-disk.md), and deletes go by the little room that this leaves. With no room they
would have waited, but one that was larger than that room was refused at once.

**Fix:** A small delete that doesn't fit waits for 10 s first.

**Test:** `a_small_delete_waits_for_a_disk_to_have_room_before_it_is_refused` in `crates/node/src/write/admission.rs`.

**Cost:** Where no room comes, the refusal takes 10 s, and the node's later writes wait behind it.
