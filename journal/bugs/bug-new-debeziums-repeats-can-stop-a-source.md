# Debezium's repeats can stop a source

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** Under `REPLICA IDENTITY FULL`, an update with a NULL array came again after a later one had made that array long. The source stopped.

**Cause:** [The check for a doubtful NULL](bug-new-debeziums-null-erased-a-long-array.md) trusts only an old value that is not NULL.

**First fix:** An old row with more than the key can't simply be taken as whole. We asked Debezium 3.7.1: under `REPLICA IDENTITY USING INDEX` it gives the index's columns, and makes up a zero or the default for each other one that is `NOT NULL`.
But such a row comes only if a column of the index has changed, and then has that column's last value, which our table has too. So an update is doubted only if one of its changed columns has, as its old value, the one that we hold. A repeat's old values are older than ours.
Our first form of this let an old row pass in which nothing had changed, and a model that attacked it lost an array. A key also comes unchanged if it is stored apart, so such a row, or one with a long value, proves nothing.

That does not help if such a column has since got its old value back, or is not declared here, if the update only replaced NULLs, if the row has a value of 128 bytes, or if there is no old row.
So a task also remembers digests of at least the last 100,000 events whose NULLs it has accepted, and accepts them again. A digest has the rows, the place in the upstream's log and the commit's time. We did not compare places, which start again when the upstream is replaced: a new event that passed for a repeat would store its NULL in silence.

**What that left open:** Such a repeat still stops the source if the task has restarted since the original, or has forgotten it. The digests are too many to save with each offset. Reading the topic backwards for the original was not tried.
Since [absent rows are doubted](bug-new-debeziums-null-erased-an-absent-rows-array.md), so does the repeat of an update whose row has been deleted, if any row has had a long array in that column. A model that attacked that fix found it. We kept the fix, since a stop is better than a lost array.

**The fix that holds:** An event is judged by itself and the source's options, so a repeat fares as its original did. [The decision](../810-what-may-a-kafka-source-guess.md) has the options.

**Test:** `test_a_null_array_is_believed_as_far_as_it_is_declared_and_the_events_agree` in `tests/connectors/test_kafka_declarations.py`.

**Cost:** A source whose arrays have no placeholder needs `replica_identity` or `short_arrays`, once an update has a NULL in one.
