# A Kafka source skipped what it should have asked about

**Found by:** a model that checked the declarations with messages from Debezium 3.7.1.

**Showed as:** With `on_error = 'skip'`, Debezium's rows without envelope or schema were all skipped if they had a time or a decimal. Bytes were stored as the letters of their base64. `scale(N)` had no effect on a float or an integer.

**Cause:** Outside the `debezium` envelope, an undeclared count or encoded string was an ordinary bad message, or plain text. A missing schema counted as one that calls a number plain.

**Fix:** Each stops the source, in every envelope. The encoding `text` says that such a value is a mistake.

**Test:** `test_no_message_is_skipped_or_misread_for_want_of_an_encoding` in `tests/connectors/test_kafka_declarations.py`.

**Cost:** A source that skips stops once at a stray number in a column of times, or at a word that could be base64 in one of decimals or bytes.
