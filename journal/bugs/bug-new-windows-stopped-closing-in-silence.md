# Windows stopped closing in silence

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** After a column with `DEFAULT now()` was added to a view's `_closed` table, no window closed, and nothing showed an error.

**Cause:** Closed rows were given no time for their defaults. And only a list of errors was shown to readers, while any other was tried again for ever.

**Fix:** They get the time of their read. The list now names the errors that pass, and all others are shown.

**Test:** `test_a_column_that_is_added_to_the_closed_windows_gets_its_default_or_the_view_says_why_not` in `tests/views/test_event_time.py`.

**Cost:** None.
