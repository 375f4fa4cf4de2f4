# Costly JSON in a view stops all writes

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** `@>` of two arrays of 60,000 objects stopped all writes for over 10 s. A one-off query of it ignores its timeout.

**Cause:** `has_all_of` counts each comparison of two objects as one byte of work, and checks no budget. A long path into deep JSON counts nothing. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_view_that_compares_two_long_json_arrays_stops_no_writes` in `tests/known_bugs/test_waits.py`, which is expected to fail.

**Cost:** None yet.
