# Compaction by other keys hid a deletion

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** With Debezium's envelope and `message_key = 'other'`, a row that was deleted upstream stayed for good, if the source was behind while the broker compacted.

**Cause:** Compaction removes a deletion's event at once, and keeps its tombstone, which such a source passes over. Gaps were doubted only after `delete.retention.ms`.

**Fix:** Where keys name no rows, any gap in a compacted topic stops the source. That also covers a row that compaction removes for the sake of another row with the same key.
To stop only at a tombstone that follows no event would have missed those. To refuse the topic at `CREATE` would have missed one that is compacted later, or whose settings are hidden.

**Test:** `test_a_source_with_other_keys_stops_where_compaction_has_left_only_a_tombstone` in `tests/connectors/test_kafka_keys.py`. It follows the error's advice.

**Cost:** The mark that ends a transaction is a gap too, so such a source also stops there, unless it has `on_gap = 'skip'`.
