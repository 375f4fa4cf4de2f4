# A grant opened a dropped column's history

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** After `DROP COLUMN pay` and then a `GRANT`, the grantee read that column's retained changes with `SUBSCRIBE ... AFTER`.

**Cause:** A grant is on all of a table's versions, and a subscription resumes on the version of its time.

**Fix:** A user without `READ` can't resume a query that has lost a column since. A grant still opens the retained history of the other columns.

**Test:** `tests/subscriptions/test_resuming_before_alters.py`.

**Cost:** Such a subscriber starts from a snapshot at once, and not only when it reaches the drop.

**A failed try:** We first counted the query's columns, which `to_jsonb(t)` got past. The two bindings are now compared whole.
