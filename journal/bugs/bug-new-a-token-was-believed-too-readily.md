# A token was believed too readily

**Found by:** a model that tested clients from outside, and a review of the known limits.

**Showed as:** A token whose time was changed to another tick was served. And a client that read by a query, and subscribed after its token, got a row that never was, if a retraction had come before its insertion.

**Cause:** A token had no checksum. A query leaves out negative counts, and a subscription carries them.

**Fix:** A token has a checksum, which also says whether it is a query's. A subscription after a query's token looks for negative counts in its own rows at that time, and is refused if there are any. To look as the query runs would have charged every query for the few that are followed.

**Test:** `tests/subscriptions/test_believed_tokens.py`.

**Cost:** Ten more bytes, and one probe as such a subscription begins. A token without a checksum is still taken, as is Flight's `origin` beside a time. A copy of all of a cluster's folders still has its id.
