# An event without a schema hid its defaults

**Found by:** a model that read the manual's limits for wrong answers.

**Showed as:** With `schemas.enable=false`, Kafka Connect sent 7 for a NULL in `INT DEFAULT 7`, and the source stored it.

**Cause:** A value was doubted only if [its schema named it as the default](../910-what-did-real-debezium-show-of-the-declarations.md).

**Fix:** In one of Debezium's events without a schema, any value of a nullable column is doubted until `keeps_nulls` is declared. An event that has no `source` is not Debezium's own.

A row with neither schema nor envelope looks like any other JSON, and is still stored as it reads.

**Test:** `test_an_event_without_a_schema_needs_a_declaration_for_a_default_and_none_for_a_document` in `tests/connectors/test_kafka_changes.py`, which asserted the opposite before.

**Cost:** Nearly every such source needs the declaration.
