# A large view of sums could not be followed

**Showed as:** `SUBSCRIBE totals` was refused with 53200 once the view was over an eighth of a node's memory.

**Cause:** The view stores a count that it does not show, so its rows are added up before they are sent, and all had to
fit at once.

**Fix:** Rows that don't fit are fetched again, and added up a range of their hashes at a time. That holds for any
projection, and for changes too.

**Test:** `tests/subscriptions/test_readers.py`, `test_a_subscriber_can_follow_a_view_of_sums_that_is_too_large_to_add_up_at_once`,
and `a_subscribers_rows_that_do_not_fit_at_once_are_each_given_once` in `node::read::consolidate`

**Cost:** Each pass reads all the rows. What would take over 256 passes is still refused.
