# Some sinks that were down had no outbox

**Found by:** the model that [built the outbox](../720-what-should-a-sink-that-is-down-keep.md), which listed it as a limit.

**Showed as:** A PostgreSQL sink that waited for a lock, or a Kafka sink that had never delivered, held the history of all its tables. That fills the quota, which ends a Kafka sink.

**Cause:** A sink that merges counted as down only with an error. And a first snapshot is read at the time of the sink's creation, so that time had to be held.

**Fix:** A stalled sink counts as down. A first snapshot goes to the outbox as its first time, but only once the history takes four times the relation's size, so one failed attempt never doubles a large view.
Taking a later snapshot instead would be simpler, but consumers would miss the times between. It needs the cluster's second version, since the last release would not look for a snapshot there.

A Kafka sink still ends past its quota, or after an upgrade that stops all nodes, and passes a time at which its view failed only with `merge = true`. The changes that it owes no longer exist then, or never did. To go on would skip them in silence.

**Test:** `test_a_sink_whose_server_hangs_gets_an_outbox` and the next, in `tests/connectors/test_sink_outboxes.py`.

**Cost:** A sink whose transactions take over 10 s writes an outbox meanwhile, though it is not down.
