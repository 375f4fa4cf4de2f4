# A sink delivered what was written after it had been dropped

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** `DROP SINK` and then `DELETE` emptied the destination, in about one round of five.

**Cause:** A task ran until its node next looked at the catalog, up to 100 ms later.

**Fix:** Before each commit the sink looks itself up in a confirmed catalog.

**Test:** `test_nothing_is_delivered_that_was_written_after_it_was_dropped_or_paused` in `tests/connectors/test_postgres_sink.py`.

**Cost:** Up to one round trip to the coordinator for each commit.
