# Debezium's NULL erased a long array

**Found by:** a model that [captured Debezium's messages](../722-what-did-debezium-and-avro-really-send.md).

**Showed as:** An update left a long array of floats alone upstream, and the source stored NULL for it.

**Cause:** PostgreSQL does not log such a value, and for most arrays Debezium has no placeholder. The message equals that of a true NULL, so no fix was thought possible.

**First fix:** Our table has the value before. An update is rejected if it lacks the old value, and would replace a long array by NULL. Rejecting every NULL would have stopped any table with an empty column of that type. Keeping the old value would be wrong for a true NULL.

We then asked Debezium 3.7.1 for the cases that this left, and it lost an array in three:

- A change of the primary key comes as a deletion and an insertion, and the insertion has the NULL. The deletion is marked by a header, and is now judged as an update is.
- Of 40 arrays of five floats in one row, seven came as NULL. PostgreSQL moves a row's largest values out first, so a short array goes only if values no larger than it fill the row.
- Beside a long value of `STORAGE MAIN`, an array of two floats was stored apart, and stayed so after that value was shortened.

We first estimated the row's small values from the event, and took the last case for hopeless, since the row may have shrunk. But every update after an array was moved out lacks it, so our table has the very row from which it was moved.
Any array but an empty one is now doubted if that row had over 1.8 kB. Columns that we don't have count as they are in the event.

**What that left open:** The long value is in a column that the source leaves out, and the event no longer has it at that length. Or a table has a lowered `toast_tuple_target`, and its row was short when the array was written. There is no fix short of rejecting every array that becomes NULL, which would stop ordinary tables.
`UPDATE ... SET n = 2` and `UPDATE ... SET v = NULL` gave the same `before` and `after`. A table of ordinary storage gives the same insertion, so the earlier events don't tell either.
We looked once more, on PostgreSQL 15, and saved sizes would not be enough either. Two tables got a row with 3.2 kB of text and 14 floats, and the text was then cut to one letter. One had it as `STORAGE MAIN`.
Their rows were then equal, so a snapshot of Debezium's is the same for both. Yet at `SET n = 2` the log of one had the array, and that of the other `unchanged-toast-datum`, which Debezium sends as it does `SET n = 2, v = NULL`.
So a topic that starts with such a snapshot has two meanings, whatever a source remembers. Only to stop at every array that becomes NULL would always be right.
Where the topic has the long row, we could save that the source has seen one. We did not: every source that leaves out a long text would then stop at a true NULL, for the sake of the few whose text is of `STORAGE MAIN`.

Two other limits are in the message itself. Debezium's default turns an interval into microseconds, so `1 day` and `24 hours` are the same bytes. Without a schema, so are 1.00 and 10.0, and only the declared column gives the scale.

**The fix that holds:** All of that is deleted. The source stops at every such NULL that has no old value, until its options say why the NULL is true. [The decision](../810-what-may-a-kafka-source-guess.md) has the options.

**Test:** `test_an_updates_null_is_stored_only_if_debezium_has_a_placeholder_for_that_array` in `tests/connectors/test_kafka_declarations.py`.

**Cost:** A source whose arrays have no placeholder needs `replica_identity` or `short_arrays`, once an update has a NULL in one.

**Independent check:** A model tried long arrays that are `NOT NULL`, at which Debezium itself fails, and that have a default, for which it still sends NULL. [The record](../910-what-did-real-debezium-show-of-the-declarations.md) has the rest.
