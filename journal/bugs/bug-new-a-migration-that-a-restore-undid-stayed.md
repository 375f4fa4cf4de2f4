# A migration that a restore had undone stayed here

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** A column was added with a wrong default, the upstream's disk was put back, and the column was added with the right one. Every row here kept the wrong value, and the source said `running`.

**Cause:** The log counted as ours if it still had the last published commit. A migration changes our rows with no such commit.

**Fix:** The source notes how far its last migration reached. After a restart upstream, the slot or a known commit must prove the log that far, or else the source reloads. Comparing the catalog more strictly would not do: a migration that is run again can get the same transaction id and the same file.

**Test:** `test_a_migration_that_a_restore_has_undone_does_not_stay_here` in `tests/connectors/test_postgres_source_outages.py`.

**Cost:** A restart upstream between a migration and the next published transaction may cost a snapshot.
