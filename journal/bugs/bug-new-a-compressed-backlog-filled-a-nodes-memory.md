# A compressed backlog filled a node's memory

**Found by:** a model that tested Kafka sources from outside.

**Showed as:** 8 MB of Debezium's events under zstd took nodes of 512 MiB to about 1,000. The source's own writes were then refused, so it fetched them again, for ever.

**Cause:** librdkafka unpacks a whole answer at once, and its limits count compressed bytes.

**Fix:** A fetch asks for an 8,192nd of the node's memory. That mends it on Apache Kafka. On `noida-db`, which the tests used, the peak stayed at 1,005 MiB, with a limit for each partition too.

A broker always sends one whole batch. The library's limit on an answer also bounds what it unpacks from zstd, so that is now a quarter of the node's memory, and the source stops at a larger batch.

Its code for gzip and lz4 has no limit and no hook, and it aborts if an allocation fails. So on Linux the linker sends its calls of `inflate` and `LZ4F_decompress` through two functions of ours, which fail past the same limit.
Those have public signatures that don't change, which the library's own functions lack. Snappy is left alone: its format can't shrink anything more than 22 times, so a batch of the brokers' default 1 MB stays small.

**Test:** `test_a_backlog_that_compresses_well_is_read_within_a_small_nodes_memory` in `tests/connectors/test_kafka_topics.py`, and the test after it.

**Cost:** With 512 MiB a task gets 64 KiB, or one batch, from a broker in each round trip. The effect on speed was not measured. The library triples its buffer, so it may refuse a batch in zstd of only a twelfth of the memory. A batch in gzip or lz4 that happened to fit may now stop the source.
