# A key's tombstone and its row could overtake each other

**Found by:** a model that tested the Kafka connectors from outside. A model that tested clients and connectors showed the same for new partitions.

**Showed as:** When a `CITEXT` key changed only in case, about half of the rows vanished from a source of the topic. After partitions were added, deleted rows stayed.

**Cause:** The two spellings were sent in a hash's order, and to two partitions. The library chose among all present partitions.

**Fix:** Deletions go first. The sink chooses the partition itself, from the key's sort key and the count that it noted at its creation. Sinks of the last release keep hashing a key as it is spelled, since anything else would move their keys. They note their count when this release first runs them. The topic may have grown by then, so it is the largest count that explains where some of its keys are.

**Test:** `test_a_key_that_is_only_spelled_anew_keeps_its_row` in `tests/connectors/test_kafka_sink.py`. The test after it has the partitions.

**Cost:** Partitions that are added later get no keyed messages. A time's changes are gone through twice.
