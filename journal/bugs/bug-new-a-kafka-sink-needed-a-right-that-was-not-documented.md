# A Kafka sink needed a right that was not documented

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** With just the documented rights, a sink stalled after a broker's restart.

**Cause:** To notice a topic that has lost its end, it now reads its last messages there.

**Fix:** The manual and the changelog ask for that right. Without the read, the loss would go unnoticed. `CREATE SINK` does not check for it, and the sink shows the brokers' refusal until it is granted.

**Test:** None.

**Cost:** One more right, before the upgrade.
