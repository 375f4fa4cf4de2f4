# A mean of intervals overflowed

**Found by:** a model that compared answers with PostgreSQL's.

**Showed as:** `avg(delivered - sent)` failed with 22008 from about 220,000 rows of two days each.

**Cause:** The exact sum was made an `INTERVAL`, which holds 292 years of hours, before it was divided.

**Fix:** From the second version, one kernel divides the wide sum, by the same arithmetic.

**Test:** `test_a_mean_of_intervals_needs_no_room_for_their_sum` in `tests/queries/test_expressions.py`.

**Cost:** An upgrade rebuilds the views that have one.
