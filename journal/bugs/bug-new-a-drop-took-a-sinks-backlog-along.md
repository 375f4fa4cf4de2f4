# A DROP took a sink's backlog along

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A view was replaced, and a table that it no longer read was dropped. Its Kafka sink never delivered again, and its backlog was gone.

**Cause:** A retired version goes with whatever it depends on, and the catalog does not know how far a sink has come.

**Fix:** Each change of the catalog is compared with the sinks' holds before it commits. It waits for a sink that runs, and is otherwise refused.

**Test:** `test_what_its_backlog_rests_on_is_dropped_only_once_it_has_caught_up` in `tests/connectors/test_kafka_sink.py`.

**Cost:** Under a Kafka sink, such a replacement and `DROP` can't share a transaction.
