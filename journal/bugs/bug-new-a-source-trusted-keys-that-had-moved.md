# A source trusted keys that had moved

**Found by:** a model that read the manual's limits for wrong answers.

**Showed as:** A key kept an old value, or a deleted row came back, if a new source read a topic that had grown before. So it did if its owner declared the new number of partitions while it was behind.

**Cause:** The source only counted partitions.

**Fix:** `CREATE SOURCE`, and the `ALTER` that accepts a growth, look for a key that has unread messages in two partitions, and are refused if there is one. `resend = true` overrides that once.
If Java's or librdkafka's hash puts the oldest 64 keys of each partition where they are, the topic has not grown since, and no more is read.

To go by those hashes alone would have refused every producer that chooses partitions itself. To store each key's partition would also notice a key that moves later, which this does not,
but would double every source's writes. Neither was built.

**Test:** `test_a_new_source_is_refused_keys_that_have_moved` and its neighbour, in `tests/connectors/test_kafka_keys.py`.

**Cost:** With any other partitioner, the statement reads the whole backlog once. That was not timed.
