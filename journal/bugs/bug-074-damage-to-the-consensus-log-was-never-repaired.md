# Damage to the consensus log was never repaired

**Showed as:** a bit flipped in each file of one of two running machines. Repair ended, and the loss of the other disk then lost all.

**Cause:** the scrub read only the tables' files. The others were read only at a start.

**Fix:** every ten seconds a voter reads its log back from the disk, and writes it again from memory unless it has every frame that
was synced. Every node does the same for its charter and its folder's identity.

**Test:** `crates/consensus/tests/cluster/disks.rs`, `files_that_are_damaged_or_deleted_under_a_running_voter_are_written_again`;
`crates/store/src/folder.rs`, `an_open_folder_writes_its_identity_again_once_that_is_gone`.

**Cost:** one reading of the log every ten seconds, beside the commits.
