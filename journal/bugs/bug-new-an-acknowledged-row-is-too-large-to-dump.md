# A row is acknowledged that is too large to dump

**Found by:** a model that tried the suspects from a reading of the core.

**Showed as:** Idle nodes of 320 MiB acknowledged a row of 24 MiB, and every dump then failed with `RESOURCE_EXHAUSTED`. At 27 MiB `SELECT *` failed too. A backup, a lookup by key and a `DELETE` still worked.

**Cause:** A write is checked against the room for a write, and a scan asks `Spill::lend` for room for 16 such rows. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_past_memory.py`, `test_a_row_that_was_acknowledged_can_be_dumped`, which is expected to fail.
