# Debezium's NULL erased the array of a row that the source lacked

**Found by:** a model that tested connectors from outside.

**Showed as:** A row with 1,000 floats expired, and an update upstream then renewed it. It came back with NULL for them.

**Cause:** [The check for a doubtful NULL](bug-new-debeziums-null-erased-a-long-array.md) took a key without a row for one without a long array.

**Fix:** A source saves in the catalog which columns have ever had a long array in a row of over 1.8 kB, before it writes that row. An update of an absent row is rejected if it has no old row, and a NULL in such a column.
To reject it for every column would have stopped each source that begins in the middle of a topic, and has an array column that is often NULL. A table that has such long arrays needs `REPLICA IDENTITY FULL` anyway.

**Still open:** The NULL is stored if the source has read no such array in that column, or none since its upgrade: nothing then tells it from a true one. It is also stored if the update changes the absent row's key or replica identity,
since we need our own row to tell a whole old row from a key.

**Test:** `test_a_row_that_is_renewed_after_it_expired_does_not_lose_its_array` in `tests/connectors/test_kafka_decoding.py`, and the one after it. What is open is in `tests/known_bugs/test_debezium.py`.

**Cost:** Without `REPLICA IDENTITY FULL`, a true NULL in such an update is rejected too, as [a repeat](bug-new-debeziums-repeats-can-stop-a-source.md) can be. Until a column has been noted, its arrays are measured, which was not timed.
