# A Kafka sink could not go on after an upgrade

**Found by:** a model that read the manual's limits for lost data.

**Showed as:** After an upgrade that computes every view again, a Kafka sink of a view showed an error for good. A new one had to send a second snapshot.

**Cause:** The new build may give the view other rows, so [its changes need not match what was sent](../800-which-build-may-join.md).

**Fix:** The topic itself says what was sent. The sink adds it up, as `CHECK SINK` does, and sends the difference between that and a snapshot as one time. It leaves other producers' messages alone.
A sink that merges does the same whenever its history is lost.

It still can't go on if retention has cut the topic, or if it sent no snapshot. A key that consumers have, and whose row went meanwhile, is then recorded nowhere. Past its quota it still stops.
Nor can one that skips retractions. The first form let it, and a model that attacked that found that a row which came back was never sent.

**Test:** `test_kafka_sinks_go_on_through_a_named_upgrade_and_by_the_difference_after_another` in `tests/upgrades/test_upgrading.py`, which asserted the error before.

**Cost:** It reads the whole topic once, and needs room for that in `TMPDIR`. That was not timed.
