# JSON's null and SQL's were one key in a topic

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A view was grouped by a `JSONB`. In its `upsert` sink's topic, the group of `null` replaced that of NULL, and its deletion deleted both.

**Cause:** The key was proved unique by SQL's equality, but `to_json` writes both alike.

**Fix:** No definition proves a key that can have both. It is checked at every time, as consumers see it, and the sink stops if both are there. Another spelling for one of them would have changed keys that topics already have.

**Test:** `test_jsons_null_and_sqls_are_one_key` in `tests/connectors/test_kafka_sink.py`.

**Cost:** Such a sink keeps two hashes of each row in memory, and reads its relation whenever it starts.
