# A restored source forgot its fingerprint

**Found by:** the model that gave Kafka's positions their fingerprints.

**Showed as:** A source from a backup could not tell whether its upstream's log was still the one that it had read.

**Cause:** A backup kept a position as it does a producer's number, without the hash.

**Fix:** The backup also holds the whole positions, and the restore writes their fingerprints before it adds the sources.

**Test:** `test_a_source_from_a_backup_still_knows_the_log_that_it_read` in `tests/connectors/test_postgres_source.py`.

**Cost:** One more read in a backup for each partition. Older backups have no fingerprints.
