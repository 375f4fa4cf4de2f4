# A cursor skipped the rows of a failed `FETCH`

**Found by:** a model that tested the core from outside.

**Showed as:** A `FETCH` timed out while its rows were being sent, and the driver dropped them. The next one, of a cursor `WITH HOLD` or after a savepoint, gave only the rest.

**Cause:** The cursor was marked as failed only for an error in waiting for a batch, and not for one in waiting for the client.

**Fix:** Any error in `Rows::send` marks it.

**Test:** `tests/transactions/test_failed_cursors.py`.

**Cost:** None.
