# Debezium's money and bits were stored as base64

**Found by:** a model that tested Kafka sources from outside. It also read that JSON's strings would change between a sink and a source.

**Showed as:** `MONEY` 12.34 was stored as `BNI=`. The `JSONB` string `"12"` came out of a `debezium` sink and a source as a number.

**Cause:** Every type that is only stored was taken for text. Debezium sends JSON inside a string, and our sink sends it as it is.

**Fix:** Only the types that Debezium sends as text are taken so. `MONEY` is decoded, and the rest are refused at `CREATE`. Events that name Deltrie as their connector are read as plain JSON. The events of this test were written to Debezium's format, and not captured.

**Test:** `test_debeziums_money_is_decoded_and_its_bits_are_refused`, `test_a_json_string_stays_one_from_a_debezium_sink_to_a_source` in `tests/connectors/test_kafka_decoding.py`.

**Cost:** An existing source with such a column stops at its next value there.
