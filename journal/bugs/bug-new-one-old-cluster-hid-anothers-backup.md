# One cluster of a4d8d79 could hide another's backup

**Found by:** the model that wrote [the first guard](bug-new-a4d8d79-recorded-too-little-of-loads-and-backups.md), which listed it as a limit.

**Showed as:** Of two upgraded clusters with one schema, either could back up to the other's place. A restore then gave the wrong rows.

**Cause:** That release's backups name no cluster, so we went by resemblance.

**Fix:** Resemblance counts no more. A cluster follows such a backup if it was restored from it, or still has one of its snapshots, whose ids are random. Otherwise the operator must say so, by `--follows` and that backup's time. So a flag that is left in a schedule allows nothing later.

A shared snapshot was no proof at first, since a node builds on any pieces that are close to its own rows. It now leaves those of such a backup alone. With real clusters of a4d8d79 that had a million equal rows, the stranger was refused, and the owner went on with no flag.

**Test:** `test_a_backup_that_names_no_cluster_is_followed_on_the_users_word_for_that_very_backup` in `tests/backups/test_restore_runs.py`, and the one in `crates/deltrie/src/files/backup/descent.rs`.

**Cost:** A busy cluster has rewritten its snapshots. Its first backup after the upgrade needs the flag or a new place, and sends everything. It is refused only once that is sent.
