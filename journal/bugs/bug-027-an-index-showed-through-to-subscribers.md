# An index that came or went showed through to subscribers

**Showed as:** `DROP INDEX` ended a subscription with "the table has been dropped", and `CREATE INDEX` kept one from resuming
(cases 27a, 27b).

**Cause:** A read was bound to the index that served it, and a new index has no history.

**Fix:** A read asks the index first, and the relation itself if the index is gone or its history is too short. See
[165](../165-how-does-a-reader-know-it-is-the-same-relation.md).

**Test:** `tests/subscriptions/test_resuming.py`, `test_readers_and_subscribers_notice_no_index_coming_or_going`.
