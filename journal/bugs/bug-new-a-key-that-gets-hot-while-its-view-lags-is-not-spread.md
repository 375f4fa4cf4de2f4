# A key that gets hot while its view lags is not spread

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** While a join was behind, one depot got 30% of the updates. One worker of 16 did 4.8 times the mean's work, and 1.4 times if the view did not lag.

**Cause:** `is_reviewed` in `dataflow/src/worker/reviews.rs` weighs keys only in views that are in the tick. A round in the background covers all of the lag with the splits that there were before it. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_views_that_lag.py`, `test_a_key_that_becomes_hot_while_its_view_lags_is_spread`, which is expected to fail.
