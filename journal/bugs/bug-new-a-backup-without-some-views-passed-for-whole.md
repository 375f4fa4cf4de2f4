# A backup without some views passed for whole

**Found by:** a model that used the product as a newcomer would.

**Showed as:** While a view was set aside, a backup and its restore both exited with 0. The restored cluster lacked the view, its grants and its sinks.

**Cause:** Such views counted as no flaw, since no restore creates them.

**Fix:** `backup` and `dump` save all rows, name them, and fail. A restore prints their statements, and fails.

**Test:** The test of a view that crashes its nodes, in `tests/schemas/test_catalog.py`.

**Cost:** A scheduled backup fails until the view is replaced or dropped, though what it saves can be restored.
