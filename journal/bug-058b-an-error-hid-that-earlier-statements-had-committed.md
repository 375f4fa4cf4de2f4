# An error hid that earlier statements had been committed

**Showed as:** `INSERT ...; CREATE TABLE t ...` in one message failed with 42P07, and the row stayed. To send it again
wrote twice.

**Cause:** Writes are committed before a `CREATE` or a read of their view, and a later error did not say so.

**Fix:** The `CREATE` is checked before anything is committed. Any error after such an early commit has SQLSTATE 40003,
with the first error in its message. A `CREATE` [no longer commits anything](bug-new-rollback-does-not-undo-a-create.md).

**Test:** `tests/test_drops.py`, `test_an_error_among_statements_sent_together_says_whether_a_write_took_effect`.

**Cost:** Such a `CREATE` is planned twice, and such an error loses its own SQLSTATE.
