# A rebuild goes on through rows that have been deleted

**Found by:** a full run of the tests, and again in 1 run of 24 of `test_a_view_that_pins_too_much_history_is_emptied_alone_and_returns_once_it_can`.

**Showed as:** A view that costs milliseconds a row was emptied. All but ten of its 20,000 rows were deleted, and it had not returned after 120 s.

**Cause:** An emptied view is tried again after a second. A rebuild that begins before the `DELETE` computes all the rows of its time, and then their retractions. With 6 s before the `DELETE` it happened on this build, and on one from before the fixes to emptied views.

**Fix:** None yet. The old test raced that second. It now has 1,000 rows of about the same bytes in all, so that either order ends within its limit, and passed 90 runs of 90. With 200 rows, 5 runs of 42 had not emptied the view after 70 s, since its rounds stayed short. A model that had not written the change found the same assertions under a lighter load. The old load is kept in the test below.

**Test:** `tests/known_bugs/test_rebuilds_of_deleted_rows.py`, which is expected to fail.

**Cost:** None.
