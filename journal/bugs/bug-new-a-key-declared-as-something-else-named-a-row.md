# A key that was declared as something else named a row

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** Under `message_key = 'other'`, an order whose `id` was null took its message's key, a customer's number, and replaced the order of that number.

**Cause:** The decoder completed a primary key from the message's key whatever had been declared.

**Fix:** Such a message is rejected.

**Test:** `test_a_key_that_is_declared_as_something_else_never_names_a_row` in `tests/connectors/test_kafka_keys.py`.

**Cost:** A source whose keys have the primary key and more, and whose values lack it, now stops. It must take the other fields into its primary key.
