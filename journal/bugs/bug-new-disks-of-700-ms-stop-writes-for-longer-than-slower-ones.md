# Disks of 0.7 s a sync stop writes for longer than slower ones

**Found by:** a model that looked for the causes of tests that failed now and then.

**Showed as:** With 0.7 s a sync on three nodes, no write succeeded for 26 to 39 s from about the first checkpoint on. At 0.4 s the longest wait was 21 to 25 s, and at 1 s only 7 s.

**Cause:** `Disk::turn_for_snapshot` in `control/src/syncs.rs` has snapshots give way to the log only on a disk that takes over 750 ms. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_middling_disks.py`, `test_writes_go_on_while_every_sync_takes_700_ms`, which is expected to fail.
