# A change to an expired row left a negative one

**Showed as:** In a source's table with `expires_at` and no key, deleting a row upstream that had been swept here gave it the count -1 until the next sweep.

**Cause:** Both the sweep and the source retracted it.

**Fix:** A write that retracts from such a table is staged, which keeps sweeps out, and cancels what it has made negative. Dropping the retractions of expired rows would have left those that are not swept yet.

**Test:** `test_a_change_to_a_row_that_has_expired_leaves_no_negative_one_in_a_table_without_a_key`

**Cost:** Such a write takes several ticks.
