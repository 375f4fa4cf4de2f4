# Debezium's microseconds were read as seconds

**Found by:** a model that tested clients and connectors from outside, with messages that it had written itself.

**Showed as:** A negative `MicroTime`, or a `MicroDuration` with a point, gave an `INTERVAL` a million times too long.

**Cause:** A number that a spelling did not expect was passed on as plain text, which has no unit.

**Fix:** Every number in such a field is a count of its unit, or is rejected.

**Test:** `test_debeziums_counts_are_never_read_in_another_unit` in `tests/connectors/test_kafka_decoding.py`.

**Cost:** None known.
