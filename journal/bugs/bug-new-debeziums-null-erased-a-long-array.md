# Debezium's NULL erased a long array

**Found by:** a model that [captured Debezium's messages](../722-what-did-debezium-and-avro-really-send.md).

**Showed as:** An update left a long array of floats alone upstream, and the source stored NULL for it.

**Cause:** PostgreSQL does not log such a value, and for most arrays Debezium has no placeholder. The message equals that of a true NULL, so no fix was thought possible.

**Fix:** Our table has the value before. An update is rejected if it lacks the old value, and would replace a long array by NULL. Rejecting every NULL would have stopped any table with an empty column of that type. Keeping the old value would be wrong for a true NULL.

**Still open:** An array of fewer than 16 items is taken to be short. PostgreSQL stores one apart only if dozens of columns of about its size fill the row.
Two other limits are in the message itself. Debezium's default turns an interval into microseconds, so `1 day` and `24 hours` are the same bytes. Without a schema, so are 1.00 and 10.0, and only the declared column gives the scale.

**Test:** `test_debeziums_null_is_rejected_only_where_it_may_stand_for_a_long_array` in `tests/test_kafka_decoding.py`.

**Cost:** Without `REPLICA IDENTITY FULL`, an update that really sets a long array to NULL is rejected too. A read that has updates with a NULL array waits for a tick, and looks their keys up. That was not timed.
