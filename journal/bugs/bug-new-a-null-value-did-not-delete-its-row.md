# A null value did not delete its row

**Found by:** a model that checked the declarations with messages from Debezium 3.7.1.

**Showed as:** A row that was deleted upstream stayed, with NULLs, if its table had a column `payload`. Without schemas, every deletion was rejected.

**Cause:** Once Debezium's envelope is taken off, a deletion is Connect's wrapper around null, or the text `null`. The first was taken for a row with a null `payload`, and the second was no object.

**Fix:** Both are an empty value.

**Test:** `test_a_null_value_deletes_its_row_even_if_a_column_is_called_payload` in `tests/connectors/test_kafka_declarations.py`.

**Cost:** A table that has both `schema` and `payload` still takes the wrapper as its row.
