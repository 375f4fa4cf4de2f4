# A Kafka position did not say what it was in

**Found by:** a model that tested Kafka sources from outside. The manual had admitted a part of it.

**Showed as:** A source skipped the first messages of a topic that was created again, of a mirror that `SET (brokers = ...)` named, or of a partition after an unclean election. A running source whose new topic was still shorter neither read nor stopped.

**Cause:** Only the offset was saved. It was compared with the partition's end only when a task started, and librdkafka ignores a leader whose epoch has gone down.

**Fix:** The source notes the cluster's and the topic's ids, and compares them at each start, each survey and `ALTER`. A position's fingerprint has the last message's epoch and a digest. A reader starts at that message, and must find it again. If compaction or retention has taken it, the leader confirms where its epoch ended. A source of an earlier release notes the ids when it first runs. A backup has no fingerprints, so the latest epoch is also saved as a position of its own, about which a restored source asks the leader.

**Test:** `test_a_source_stops_if_its_topic_is_created_again_whether_or_not_that_has_grown`, `test_a_source_cannot_be_pointed_at_another_kafka_cluster`, `test_a_source_stops_after_an_unclean_election_has_replaced_what_it_read` in `tests/connectors/test_kafka_topics.py`.

**Cost:** Up to six more small requests a second for each task. The Rust wrapper lacks these calls, so `kafka/native.rs` has `unsafe` code. A source can't be moved to a mirror, even one with equal offsets. A change of leader costs each partition two ticks. A restored source stops needlessly if the leader changed between its last message and the end of that one's transaction.
