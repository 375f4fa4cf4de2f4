# An upsert was stored and deleted by different keys

**Found by:** a model that tried the situations of other systems' bug reports.

**Showed as:** A row with the key `Struct{id=p7}` outlived its deletion. After a topic had gained a partition, a key kept an old value.

**Cause:** The message's key was read only if the value lacked the primary key, and new partitions were read like any other.

**Fix:** The two keys are compared as the table's values. A source that replaces rows stops when its topic grows. [The decision](../810-what-may-a-kafka-source-guess.md) has the options.

**Test:** `test_a_message_whose_key_is_not_its_rows_stops_the_source` in `tests/connectors/test_kafka_declarations.py`, and the five after it.

**Cost:** Such sources need `message_key` or `partitions` to go on.

**Independent check:** A model tried keys of eight columns from Debezium, keys of four in Avro, and a topic that grew under load while three nodes ran, were paused, or lost one. All held. [The record](../910-what-did-real-debezium-show-of-the-declarations.md) has the rest.
