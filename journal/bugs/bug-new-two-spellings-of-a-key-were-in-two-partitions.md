# Two spellings of a key were in two partitions

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** When a `CITEXT` key changed only its case, Debezium deleted the old key and created the new one, in two partitions. Where the deletion was read last, the row was gone.

**Cause:** Producers hash a key's bytes, and the source took equal keys to share a partition.

**Fix:** In a topic of several partitions, only one spelling is trusted: lower case for `CITEXT` and `UUID`, no needless zeros for `NUMERIC`, and UTC for `TIMESTAMPTZ`. Any other stops the source until `one_spelling` is declared.
To refuse those types at `CREATE` was simpler, but would have refused Debezium's `NUMERIC` keys, which never end in a zero.
The first form had only `CITEXT` and `NUMERIC`, and a model that attacked it showed the other two. A producer that writes `07` and then `7` is still not noticed.

**Test:** `test_a_key_that_two_partitions_may_spell_apart_stops_the_source` in `tests/connectors/test_kafka_keys.py`.

**Cost:** Sources with such keys need the declaration. It was not timed: it looks at each key's type once, and at the text of those.
