# A Kafka sink ignored its topic's settings

**Found by:** a model that tested the Kafka connectors from outside.

**Showed as:** It stopped for good when the one broker of its progress topic died, or when the topic took only small batches. It was accepted for a compacted topic with no key, and with a `transaction_seconds` that the brokers refuse.

**Cause:** Neither the topic's settings nor the brokers' were asked for.

**Fix:** The progress topic gets the data's copies, and batches its size limit. `CREATE SINK` reads the cleanup policy, and takes up the transactional id once. A writer that is dropped aborts its transaction, which kept consumers waiting.

**Test:** `test_what_the_brokers_would_never_take_is_refused` in `tests/connectors/test_kafka_sink.py`. The two tests after it have the rest.

**Cost:** A progress topic that exists keeps its copies.
