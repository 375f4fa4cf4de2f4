# Debezium's days in Avro were read as microseconds

**Found by:** a model that tested clients and connectors from outside, by reading.

**Showed as:** A date went into a `TIMESTAMP` column as a moment of 1970.

**Cause:** Of the names that Debezium gives its integers in Avro, only those of times and timestamps were heeded, and only for columns of those types. Otherwise the column chose the unit.

**Fix:** Dates count too, and so do `DATE` and `INTERVAL` columns. That first stopped a source at MySQL's negative times, as a model that attacked it found. They now keep their sign.

**Test:** `test_debeziums_avro_schema_gives_the_unit_of_a_time` in `tests/connectors/test_kafka_decoding.py`.

**Cost:** None.
