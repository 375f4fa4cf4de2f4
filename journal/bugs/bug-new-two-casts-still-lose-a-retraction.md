# Two casts still lose a retraction

**Found by:** a model that tested the last fixes from outside.

**Showed as:** After `DATE` became `TIMESTAMPTZ` outside UTC, or `UUID` became `TEXT`, an open producer's retraction of the very value that it had written was acknowledged, and missed its row.

**Cause:** `keeps_values` in `sql/src/catalog/alter.rs` lists the casts that change values, and takes all others to keep them.

**Fix:** None yet. It should list the casts that are safe.

**Test:** `test_a_retraction_cancels_its_row_or_is_refused_after_a_cast_that_changes_its_meaning` in `tests/known_bugs/test_hidden_rows_and_retractions.py`, which is expected to fail.

**Cost:** None.
