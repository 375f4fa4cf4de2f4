# An error was taken for a partition's first offset

**Found by:** a model that tested Kafka sources from outside.

**Showed as:** If the leader changed as a new source opened a partition, it began at the end, and skipped all 100 messages. Messages that retention deleted between `CREATE SOURCE` and the first read were skipped too. `CREATE SOURCE` could fail with "Not leader" on a new topic, and succeeded for a user who could not read.

**Cause:** librdkafka's `query_watermark_offsets` makes two requests, and the second's success overwrites the first's error. Where to begin was decided at the first read. The check asked only for metadata, once.

**Fix:** Each edge is a request of its own, which is repeated for up to 10 s. `CREATE SOURCE` notes where each partition begins, and tries a fetch.

**Test:** `test_a_change_of_leader_as_a_partition_is_opened_skips_none_of_it`, `test_messages_that_are_deleted_before_a_sources_first_read_are_a_gap`, `test_create_source_needs_the_right_to_read_the_topic_and_no_other` in `tests/connectors/test_kafka_topics.py`. The first delivers the error and the success together, but the loss also takes a race between the library's threads. On a loaded machine it passed in five runs of five without the fix, while the other two failed.

**Cost:** A missing topic is reported after a second, and not at once.
