# Altering a table under many views stops all writes

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** `ADD COLUMN` under 250 large views stopped all writes for over 10 s.

**Cause:** `Catalog::succeed` puts every dependent view into one change, which each node plans within a tick. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_adding_a_column_under_many_views_stops_no_other_writes` in `tests/known_bugs/test_waits.py`, which is expected to fail.

**Cost:** None yet.
