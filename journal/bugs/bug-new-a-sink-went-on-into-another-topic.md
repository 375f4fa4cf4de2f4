# A sink went on into a topic that had been created again

**Found by:** a model that tested the Kafka connectors from outside.

**Showed as:** The new topic got changes with no snapshot, and the sink said `running`.

**Cause:** Nothing tied the progress topic to the data's.

**Fix:** The cluster's and the topic's ids are noted, and compared at each start and once a second. Each progress message also counts all messages so far, and a topic with fewer offsets is refused. That serves for brokers without ids. A restored sink notes its new topic when it first runs. The first try exempted it for good, as a model that tested this fix from outside showed.

**Test:** `test_it_does_not_go_on_into_a_topic_that_was_created_again` in `tests/connectors/test_kafka_sink.py`.

**Cost:** A request to a broker each second, and a few at each start.
