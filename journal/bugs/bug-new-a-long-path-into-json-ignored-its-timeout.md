# A long path into deep JSON ignored its timeout

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** A short query kept a core busy long after `statement_timeout`.

**Cause:** Each step scanned all the rest, and none checked the budget.

**Fix:** Each step into a long text checks it. In a view the work is [still not counted](bug-new-costly-json-in-a-view-stops-all-writes.md).

**Test:** `test_a_timeout_stops_a_long_path_into_deep_json` in `tests/memory/test_costly_rows.py`.

**Cost:** None measured.
