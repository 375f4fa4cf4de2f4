# A Kafka source took hidden settings for the defaults

**Found by:** a model that read the manual's caveats.

**Showed as:** It was not seen. A row could have outlived a deletion that compaction had removed.

**Cause:** If the user could not describe the topic, it was taken to keep deletions for a day.

**Fix:** It is taken to keep none, unless `delete_retention_ms` says otherwise. [The decision](../810-what-may-a-kafka-source-guess.md) has the options.

**Test:** `test_a_source_that_may_not_see_how_long_deletions_are_kept_is_told_or_stops_at_a_missing_offset` in `tests/connectors/test_kafka_topics.py`.

**Cost:** Such a user's source stops at the first offset without a message, until it has that option.
