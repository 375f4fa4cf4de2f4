# Debezium's repeats can stop a source

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** Under `REPLICA IDENTITY FULL`, an update with a NULL array came again after a later one had made that array long. The source stopped.

**Cause:** [The check for a doubtful NULL](bug-new-debeziums-null-erased-a-long-array.md) trusts only an old value that is not NULL.

**Fix:** None yet. An old row with other columns than its key could be taken as whole. We did not build that, since `REPLICA IDENTITY USING INDEX` gives such rows too, and the NULL would then be stored in silence.

**Test:** `tests/known_bugs/test_repeated_events.py`, which is expected to fail.

**Cost:** None yet.
