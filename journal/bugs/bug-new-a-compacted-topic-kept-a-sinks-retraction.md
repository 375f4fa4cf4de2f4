# A compacted topic kept a sink's retraction

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** In the default envelope an update is two messages under one key, in any order. Compaction kept the later, so for about half of a view's groups the topic had only a count of -1.

**Cause:** A compacted topic was only asked to have a key.

**Fix:** It is refused in that envelope, also when a sink reconnects. To send retractions first would have helped only where the key is unique, and a consumer could still not add the counts up.

**Test:** `test_a_sink_of_signed_changes_is_refused_a_compacted_topic` in `tests/connectors/test_kafka_keys.py`.

**Cost:** Such a sink of an earlier release shows an error until its topic is no longer compacted, or it is created again. A topic whose settings are hidden is not known to be compacted.
