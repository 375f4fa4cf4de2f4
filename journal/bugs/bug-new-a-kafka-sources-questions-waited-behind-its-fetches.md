# A Kafka source's questions waited behind its fetches

**Found by:** a model that tested Kafka sources from outside.

**Showed as:** Over 500 kB/s no row of a backlog ever arrived. While a transaction was open, the source showed no lag.

**Cause:** One client both fetched and asked where partitions end. The question timed out behind a fetch of 8 MB, and the task began again. Under `read_committed`, the end is the start of the oldest open transaction.

**Fix:** Questions have a client of their own, which reads uncommitted. A fetch takes at most 1 MiB.

**Test:** `test_a_backlog_begins_to_arrive_over_a_slow_link`, `test_a_source_that_an_open_transaction_holds_back_shows_its_lag` in `tests/connectors/test_kafka_topics.py`.

**Cost:** Twice the connections. A task gets less from a broker in each round trip, which was not measured.
