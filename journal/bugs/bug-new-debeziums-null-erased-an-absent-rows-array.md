# Debezium's NULL erased the array of a row that the source lacked

**Found by:** a model that tested connectors from outside.

**Showed as:** A row with 1,000 floats expired, and an update upstream then renewed it. It came back with NULL for them.

**Cause:** [The check for a doubtful NULL](bug-new-debeziums-null-erased-a-long-array.md) took a key without a row for one without a long array.

**First fix:** A source saves in the catalog which columns have ever had a long array in a row of over 1.8 kB, before it writes that row. An update of an absent row is rejected if it has no old row, and a NULL in such a column.
To reject it for every column would have stopped each source that begins in the middle of a topic, and has an array column that is often NULL. A table that has such long arrays needs `REPLICA IDENTITY FULL` anyway.

**What that left open:** The NULL is stored if the source has read no such array in that column, or none since its upgrade: nothing then tells it from a true one. It is also stored if the update changes the absent row's key or replica identity,
since we need our own row to tell a whole old row from a key.

**The fix that holds:** An event is judged by itself and the source's options, so it makes no difference whether the source has the row. [The decision](../810-what-may-a-kafka-source-guess.md) has the options.

**Test:** `test_an_updates_null_is_stored_only_if_debezium_has_a_placeholder_for_that_array` in `tests/connectors/test_kafka_declarations.py`.

**Cost:** A source whose arrays have no placeholder needs `replica_identity` or `short_arrays`, once an update has a NULL in one.
