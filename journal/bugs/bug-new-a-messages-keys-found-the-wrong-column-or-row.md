# A message's keys found the wrong column or row

**Found by:** a model that tested Kafka sources from outside.

**Showed as:** `T` overwrote `t`. A quoted CSV key, or a generated primary key, made a deletion delete nothing. A plain key in braces stopped the source. An update of Debezium's that changed the primary key left both rows.

**Cause:** The last key that matched in any case won. A key of one column was never read as CSV, and always as JSON if it began with a brace. A generated key was computed from a deletion's NULLs. An update's `before` was not read.

**Fix:** A key of just the column's name wins, and two that are only like it reject the message. A key is CSV if it starts with a quote, and an object if a quote follows its brace. A generated key is refused. An update deletes the key in its `before`, and a message takes effect wholly or not at all. Debezium's tombstone is passed over if its key lacks the primary key, since the event before it has deleted the row.

**Test:** `test_a_column_takes_the_key_of_just_its_name_before_any_in_another_case`, `test_a_key_of_one_column_may_be_in_the_format_or_plain_text` and the three after it, in `tests/connectors/test_kafka_decoding.py`.

**Cost:** One or two more allocations for each message, which was not measured.
