# An upstream that was put back just after a snapshot was not noticed

**Found by:** [journal 481](../481-how-does-a-snapshot-meet-the-log.md) admitted it, and a model that tested the PostgreSQL connectors from outside showed it.

**Showed as:** New commits were skipped, and undone rows stayed.

**Cause:** A position had no fingerprint until the first transaction, or after 4 GiB of log with none, and then nothing was checked.

**Fix:** Such a position names a place since which there was no published commit. A commit after that place means another log. A slot that is confirmed up to it proves that the log is ours. Otherwise nothing can be known, and the source reloads. At first the place was the snapshot's own. But PostgreSQL does not sync a slot that is advanced, so a plain crash just after `CREATE SOURCE` cost a reload. The snapshot now peeks at the log from the slot on, and names the slot's older place if that stretch is empty.

**Test:** `test_an_upstream_that_is_put_back_is_noticed_just_after_a_snapshot` and the test after it, in `tests/connectors/test_postgres_source_limits.py`. The unit test of `source/history.rs` has the 4 GiB.

**Cost:** A needless reload if the server restarts in that state with its slot gone back. A position with no fingerprint, from a backup or the last release, reloads unless the slot is exactly there.
