# A write by key ran costly checks within the tick

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** One `UPDATE` stopped all writes for 10 s, and got a healthy node evicted.

**Cause:** Only the statement's own expressions were weighed before it was sent to the worker.

**Fix:** The table's checks and generated columns are weighed too.

**Test:** `test_a_write_by_key_with_costly_checks_is_stopped_by_its_timeout` in `tests/memory/test_costly_rows.py`.

**Cost:** If those make or search text, an update by key takes the longer way, with a lock. That was not measured.
