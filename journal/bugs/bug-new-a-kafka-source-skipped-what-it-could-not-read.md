# A Kafka source skipped what it could not read

**Found by:** a model that tested Kafka sources from outside. A model that listed the documents' promises named the default.

**Showed as:** After `ALTER TYPE ... ADD VALUE`, every message with the new label was skipped. So was every message that left a `NOT NULL DEFAULT now()` column out. Only the last 1,000 were kept.

**Cause:** `on_error` was `skip` by default without an envelope. A task looked its table up once, and gave NULL for a missing key.

**Fix:** `on_error` is `stop` by default. A task follows its table, and asks for the latest catalog before it rejects a message. A missing key takes its column's default.

**Test:** `test_a_source_stops_at_a_message_that_it_cannot_read_unless_it_is_told_to_skip`, `test_a_running_source_takes_a_label_that_was_added_to_its_enum`, `test_a_missing_key_takes_its_columns_default_and_messages_keep_their_order` in `tests/connectors/test_kafka_decoding.py`.

**Cost:** A source that relied on skipping stops at its next bad message, until it is given the option.
