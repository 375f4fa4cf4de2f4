# Connect's JSON became rows of NULLs

**Found by:** a model that tried the situations of other systems' bug reports.

**Showed as:** Each message in Connect's wrapper gave a row of NULLs, and Avro's text that was marked as JSON became one string.

**Cause:** An object of which no key had a column was taken for a row. The wrapper and most marks were understood only in the `debezium` envelope.

**Fix:** Such an object is rejected. The wrapper and the marks are read in one place, for every format and envelope. [The decision](../810-what-may-a-kafka-source-guess.md) has the options.

**Test:** `test_a_message_that_gives_no_column_stops_the_source` in `tests/connectors/test_kafka_declarations.py`, and the two after it.

**Cost:** `{}` is rejected too, unless every column that it could fill has a default.

**Independent check:** A model fed it Debezium's rows with the envelope taken off. Their marks held, but [two forms of deletion did not](bug-new-a-null-value-did-not-delete-its-row.md). [The record](../910-what-did-real-debezium-show-of-the-declarations.md) has the rest.
