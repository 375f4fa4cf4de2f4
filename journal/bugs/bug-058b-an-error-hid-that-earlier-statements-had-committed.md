# An error hid that earlier statements had been committed

**Showed as:** `INSERT ...; CREATE TABLE t ...` in one message failed with 42P07, and the row stayed. To send it again
wrote twice.

**Cause:** Writes were committed before a `CREATE` or a read of their view, a `SUBSCRIBE` or a `DROP PRODUCER`.

**Fix:** At first such an error only said what had happened, with SQLSTATE 40003. Now nothing is committed early. A `CREATE`
[waits for the commit](bug-new-rollback-does-not-undo-a-create.md), and a view of a table that the message has written is read as its
query (`Transaction::plan_at`). `SUBSCRIBE` after changes is refused, and so is a `DROP PRODUCER` that is not alone.

**Test:** `tests/schemas/test_creates.py`, `test_statements_that_are_sent_together_are_never_committed_in_parts` and the one after it.

**Cost:** Such a read takes the time and the memory of the view's query, and fails with nothing applied if it can't have them.
`signed_rows` of such a view is refused.
