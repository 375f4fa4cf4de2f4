# A Kafka source ignores its creator's zone and path

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** Its rows expired eight hours early, and its generated columns and enums differed from a table's.

**Cause:** Its table is made in UTC, and on the default search path.

**Fix:** None: there was no time.

**Test:** `tests/known_bugs/test_kafka_source_zone.py`, which is expected to fail.

**Cost:** None yet.
