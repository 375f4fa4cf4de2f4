# A load's retractions miss a time that was made up

**Found by:** a model that attacked the fixes of loads.

**Showed as:** Two overlapping runs of a file that retracts its own rows left 213,568 rows and as many negative ones. A retraction is also confirmed to no effect if it lacks a key's column with `DEFAULT now()`. And a file that retracts its own row is refused if such a column was added later.

**Cause:** Each run that starts before the first batch is saved takes its own time. `require_whole_retractions` minds `now()` only in added columns.

**Fix:** None yet: there was no time. We kept the fix that brought the race, since before it any corrected file got a stale time.

**Test:** `tests/known_bugs/test_load_times.py` and `test_load_columns.py`, which are expected to fail.

**Cost:** None yet.
