# A sink's second connection waited for its first

**Found by:** a model that attacked the fixes of the connectors.

**Showed as:** An `ALTER TABLE` during a snapshot blocked the sink, itself and all readers, for the 150 s until it was cancelled.

**Cause:** A new second connection checks doubtful values. It made a temporary table from the sink's, and so queued behind the `ALTER`, which waited for the first.

**Fix:** It gets only the settings.

**Test:** `tests/connectors/test_sink_locks.py`.

**Cost:** None.
