# Retain ended at an ALTER

**Found by:** a model that tested clients and changes of schema from outside.

**Showed as:** A subscriber to a view that retains ten minutes could not resume 25 s after a column was added to its table.

**Cause:** Every retired version was dropped after 20 s.

**Fix:** One is kept, with what it is made from, while its `retain` covers its end.

**Test:** `test_a_former_version_is_kept_as_long_as_it_retains_and_a_stream_outlives_one_that_is_not` in `tests/subscriptions/test_resuming.py`.

**Cost:** Each rewrite keeps its old copy for as long as `retain`, and a retired view is still computed. Lowering a table's `retain` frees its copies.
