# A frozen node made a dropped source's slot again

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** A slot that nobody knew of kept the upstream's log for ever.

**Cause:** `DROP SOURCE` gave the task 300 ms to end, and the task did not ask whether it was still wanted.

**Fix:** Asking alone leaves a gap before the slot is made, so the upstream does the fencing. The connection that manages the slot first takes an advisory lock, and then confirms its claim. A successor, and `DROP SOURCE`, end all connections that hold that lock.

**Test:** `test_a_node_that_was_frozen_makes_no_slot_for_a_dropped_source` in `tests/connectors/test_postgres_source_limits.py`.

**Cost:** One more connection and a shared advisory lock during a snapshot.
