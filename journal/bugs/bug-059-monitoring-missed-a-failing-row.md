# Monitoring said that all was well while a row made a view fail

**Showed as:** `deltrie_arrangement_failed` was 0, and the only finding was "Idle and up to date", while every read of a
view failed.

**Cause:** Only a view that had been emptied counted as failed, and not one with an error row.

**Fix:** The status of the worker that keeps error rows gives one as the `failure` of its view and of all that are made
from it.

**Test:** `tests/subscriptions/test_readers.py`, `test_monitoring_names_a_view_for_as_long_as_a_row_makes_it_fail`

**Cost:** A status waits up to 250 ms for the search, and goes without its result after that.
