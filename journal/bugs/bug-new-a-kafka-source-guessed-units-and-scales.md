# A Kafka source guessed units and scales

**Found by:** a model that tried the situations of other systems' bug reports.

**Showed as:** A `TIME(3)` of 45 s from MySQL was stored as 12:30. A decimal took the scale of our column, and an interval lost its months.

**Cause:** Without a schema, the unit was the one that Debezium uses by default for such a column of PostgreSQL's.

**Fix:** The option `encodings` declares it, or the source stops. [The decision](../810-what-may-a-kafka-source-guess.md) has the options.

**Test:** `test_without_a_schema_no_unit_or_scale_is_taken_from_a_columns_type` in `tests/connectors/test_kafka_declarations.py`, and the three after it.

**Cost:** Sources without schemas, and those with Debezium's default intervals, need that option.

**Independent check:** A model fed it seven tables from Debezium 3.7.1. With the envelope, dates, times, decimals and bytes arrived exactly, or stopped the source until they were declared. Without it and without schemas, [they did not](bug-new-a-kafka-source-skipped-what-it-should-have-asked-about.md). [The record](../910-what-did-real-debezium-show-of-the-declarations.md) has the rest.
