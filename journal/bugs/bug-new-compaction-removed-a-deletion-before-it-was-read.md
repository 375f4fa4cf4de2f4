# Compaction removed a deletion before it was read

**Found by:** a model that tested Kafka sources from outside.

**Showed as:** A source that was paused for longer than `delete.retention.ms` kept a deleted row for good, and said that it was up to date.

**Cause:** A gap was looked for only at the partition's first offset, which compaction does not move.

**Fix:** Each partition saves the last moment at which the table had all of it. If that is older than `delete.retention.ms`, an offset without a message stops the source, as `on_gap` says. The time alone would also stop a source that had missed nothing.

**Test:** `test_a_source_stops_if_compaction_may_have_removed_a_deletion_that_it_needs` in `tests/connectors/test_kafka_topics.py`.

**Cost:** One small write a minute for each partition, or more if deletions are kept for under ten minutes. The mark that ends a transaction looks like a removed message, so it too stops a source that has been behind for that long.
