# A sink could not get past the time when a source's table had stopped

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** One `NaN` upstream stopped a table. After `RELOAD`, its Kafka sink retried for ever, even with `merge = true`.

**Cause:** A table that comes back can't be read at any earlier time, and a subscription checks the time from which it resumes.

**Fix:** A sink that merges checks only the times that it delivers. Its destination already has the one from which it starts. One that does not merge says which option to give, also after its view has failed for a while.

Two other ends of a Kafka sink remain by design. Past its quota its backlog is gone, and after an upgrade that stops all nodes so are the results that it would have to retract. It could rebuild them only from its topic, which may have lost them to retention.

**Test:** `test_one_that_merges_gets_the_difference_when_a_reload_brings_a_stopped_table_back` in `tests/connectors/test_kafka_sink.py`.

**Cost:** None known.
