# A cursor outlasted a `REVOKE`

**Found by:** a model that tested rights and limits from outside.

**Showed as:** After `REVOKE`, `FETCH` gave all the rows of a cursor `WITH HOLD`. Any other cursor gave the rest of the batch that it had.

**Cause:** Rights were checked in the stream of batches, which such a cursor has already drained.

**Fix:** `Rows` checks them itself, at each `FETCH` and each batch.

**Test:** `test_a_revoke_reaches_the_rows_that_a_cursor_has_at_hand` in `tests/security/test_ways_past_rights.py`.

**Cost:** None.
