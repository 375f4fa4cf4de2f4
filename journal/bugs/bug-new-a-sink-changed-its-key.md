# A sink changed its key

**Found by:** a model that tested the Kafka connectors from outside.

**Showed as:** After `ALTER SINK ... SET (key = ...)`, or after its table got another primary key and the sink restarted, deleted rows stayed with consumers for good.

**Cause:** The key was found anew at each start.

**Fix:** The primary key is noted at creation, or at the first start under this release. A Kafka sink's key and envelope can't be altered.

**Test:** `test_its_key_never_changes` in `tests/connectors/test_kafka_sink.py`.

**Cost:** None.
