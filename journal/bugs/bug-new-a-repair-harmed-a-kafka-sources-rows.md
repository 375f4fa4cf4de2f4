# A repair harmed a Kafka source's rows, in three more ways

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** `CHECK SOURCE ... REPAIR` brought back a deleted row once its topic had grown and been compacted. It deleted every row whose schema the registry had lost. And after `DROP price` and `RENAME price_cents TO price` it replaced 200 by 2.

**Cause:** It trusted the topic, but for a list of cases, and [that list](../1121-can-a-repair-harm-rows-that-are-right.md) had already been lengthened once. A topic forgets, and what a message gives depends on the registry, the table's history and the release.

**Fix:** A Kafka source has no `REPAIR`. No release had it. `CHECK` stays, and so do the repairs of PostgreSQL sources and of sinks, whose other end is whole. Three more exceptions would have mended the cases and not the rule.

**Test:** `test_a_check_shows_what_a_kafka_sources_old_messages_had_for_a_new_column_and_no_repair_is_made` in `tests/connectors/test_checks.py`.

**Cost:** To give old rows a new column's values, create another source.
