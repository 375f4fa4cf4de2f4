# A Kafka sink never sent a message of over 33 MB

**Found by:** a model that tested connectors from outside.

**Showed as:** An update of a row of 17 MB, which Debezium's envelope holds twice, was retried for ever. The error said to raise the topic's `max.message.bytes`, which was 100 MB.

**Cause:** The producer had a fixed limit of its own, just below the size of its queue.

**Fix:** Both grow to the topic's limit. Small messages could then have filled a queue of up to 1 GB, so with such a topic the sink lets the queue drain after each 32 MiB.

**Test:** `test_a_message_of_any_size_is_delivered_if_the_topic_takes_it` in `tests/connectors/test_kafka_sink.py`.

**Cost:** That pause, only for topics that take over 32 MiB. It was not timed.
