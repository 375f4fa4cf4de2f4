# A root and its partition each took a sink

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** When the root's sink filled its table again, it deleted the other's rows. Both said `running`.

**Cause:** A table's owner was looked up by that table alone.

**Fix:** A sink does not take a table while one above or below it has a sink, in any schema whose `deltrie_sinks` it may read.

**Test:** `test_a_root_and_its_partition_cannot_both_have_a_sink` in `tests/connectors/test_postgres_sink.py`.

**Cost:** Two such sinks that exist already are left as they are.
