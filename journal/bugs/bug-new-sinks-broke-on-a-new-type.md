# Sinks broke on a new type

**Found by:** three models that tested migrations, clients and upstream changes from outside.

**Showed as:** After `int` became `bigint` upstream, a sink retried for ever with "integer out of range", or with "the updates don't fit their schema" if it had an outbox. A Kafka sink stopped at a decimal with more places.
One whose key became an integer deleted other keys than it had written, once it had restarted.

**Cause:** A stream cast new versions to the types that it began with, and a restart took the latest types.

**Fix:** [A sink takes each version in its own types](../1230-how-does-a-reader-cross-a-change-of-type.md), and crosses by the difference of what it writes.

**Test:** The tests of sinks in `tests/connectors/test_new_types.py`, and `test_an_outbox_has_a_change_of_type_like_any_other` in `tests/connectors/test_sink_outboxes.py`.

**Cost:** As that entry says. A topic in which an earlier release has left such keys keeps them until `CHECK SINK ... REPAIR`.
