# Binary keys, and Debezium's units, were misread in Avro

**Found by:** a model that tried from outside what no test had.

**Showed as:** A key of Avro's bytes reached a `BYTEA` `key_column` as its hexadecimal text. A key from Kafka's `LongSerializer` stopped the source. Debezium's milliseconds in a plain `TIMESTAMP` were read as microseconds.

**Cause:** The translation to JSON dropped what the schema had said: that a string stood for bytes, and a number's `connect.name`. Any key that started with a zero had to be Avro.

**Fix:** Both are taken from the schema. A key that fits no schema is kept as bytes, or passed over if the value has all that is needed. A binary key that happens to fit a schema is still read by it.

**Test:** `test_a_binary_key_arrives_as_its_bytes_with_or_without_avros_framing` in `tests/connectors/test_kafka_decoding.py`, and the test after it.

**Cost:** A source with such a `key_column` has its older keys as text, and must be created again.
