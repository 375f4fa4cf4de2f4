# A snapshot that was finished late was taken for the heir's own

**Found by:** an independent reading (by a model) of the snapshots that outlast generations. It was shown on the store alone, and never seen in a cluster.

**Showed as:** A node that takes a shard over gives up that shard's pending snapshots, since the last owner may have laid the views out differently. One whose last sync was
under way became pending after that. The heir would then write none for that checkpoint, and later put its own increments on the other's views, from which a further takeover could give wrong rows.

**Cause:** Stopping a task does not stop its call to the disk, and the store gave up only what it had listed. 7f0a0307 had the same race, but mostly waited it out while it entered the generation.

**Fix:** Giving up also covers every snapshot of those key hashes that has been begun.

**Test:** `a_snapshot_that_was_being_finished_when_its_shard_was_given_up_is_not_pending_afterwards`, in `crates/store/src/tests/cases.rs`.
