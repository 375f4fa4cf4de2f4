# A Kafka sink needed a right that was not documented

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** With just the documented rights, a sink stalled after a broker's restart.

**Cause:** To notice a topic that has lost its end, it now reads its last messages there.

**Fix:** The manual and the changelog ask for that right. Without the read, the loss would go unnoticed. `CREATE SINK` tries a read, and an older sink shows the brokers' refusal until it is granted.

**Test:** `test_create_sink_needs_the_right_to_read_its_topic` in `tests/connectors/test_kafka_topics.py`.

**Cost:** One more right, before the upgrade.
