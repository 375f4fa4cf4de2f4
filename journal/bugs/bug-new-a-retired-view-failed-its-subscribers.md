# A retired view failed its subscribers

**Found by:** a model that tested clients and changes of schema from outside.

**Showed as:** A subscriber that resumed across an `ALTER` got "division by zero" from a view that had never failed.

**Cause:** The retired version was asked for its news up to the latest time, when it joined new rows with a table that stood still.

**Fix:** If that fails, only the ticks before the switch are fetched.

**Test:** `test_a_retired_view_that_fails_later_ends_no_subscriber` in `tests/subscriptions/test_resuming.py`.

**Cost:** None.
