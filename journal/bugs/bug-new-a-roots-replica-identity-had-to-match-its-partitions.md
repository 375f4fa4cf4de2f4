# A root's replica identity had to match its partitions'

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** With `publish_via_partition_root`, a table stopped at its first `UPDATE` if only the root, or only its partitions, had `REPLICA IDENTITY FULL`.

**Cause:** The log marks an old row as whole by the root's identity, but has the columns of the partition's. The source judged both, and `ALTER TABLE` does not pass an identity down.

**Fix:** For a root, only the partitions' identities count.

**Test:** `test_only_the_partitions_replica_identities_count` in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** None known.
