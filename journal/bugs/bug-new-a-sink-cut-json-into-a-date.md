# A sink cut JSON into a date

**Found by:** a model that tested the connectors, as a lead. The model that mended it made it repeat.

**Showed as:** The `JSONB` string `"2024-01-01 12:30"` went into a `date` column with no error.

**Cause:** [The check of texts](bug-new-a-sinks-table-cut-its-texts.md) went by our column's type. But PostgreSQL reads any value as a text, and passes over quotes and brackets.

**Fix:** Every value that is no time here, and goes into a column of times, is checked as a text is. That includes `CITEXT`, enums, and seconds of which an interval would keep six places.

A like lead, that a Kafka source cuts an Avro timestamp into a `DATE`, did not repeat. Each unit was rejected, in and out of Debezium's envelope.

**Test:** `test_so_may_a_value_of_another_type_that_is_read_as_a_time` in `tests/connectors/test_postgres_sink.py`, and `test_an_avro_timestamp_fits_a_date_only_at_midnight` in `tests/connectors/test_kafka_decoding.py`.

**Cost:** A round trip for each batch of such a column, which was not timed.
