# A subscriber was taken for an unanswered statement

**Found by:** a model that attacked the fixes of the engine.

**Showed as:** A `SUBSCRIBE` on the Postgres port, whose view trailed, ended with 57P03 13 s after a failure of 2.5 s, though the cluster was well again. No release had this.

**Cause:** [The last fix of the deadline](bug-new-a-locks-queue-has-no-deadline.md) spares an answer that has begun. But a subscription started a new request's clock after each time, and so did each `FETCH`.

**Fix:** A subscription's next time is a part of the same request, and a fetch from an answer that has begun is paced by its client.

**Test:** `test_subscribers_to_a_trailing_view_outlast_a_short_failure`, in `tests/transactions/test_deadlines.py`.

**Cost:** None.
