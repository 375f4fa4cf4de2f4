# A rewrite hid conflicts

**Found by:** a model that tested transactions from outside.

**Showed as:** Two `SERIALIZABLE` transactions overdrew an account if a column was added between them. `REPEATABLE READ` saw half of a commit. A transaction that wrote a row and then altered its table overwrote another's acknowledged write.

**Cause:** Conflicts were looked for in the retired version, which has no later changes. Writes to a table that the transaction drops or rewrites were not checked, and its rewrite copied the latest rows whatever its snapshot.

**Fix:** To ask a retired version for its changes is a conflict. All writes are checked, wherever their table ends up. A rewrite copies the snapshot's rows, and fails if they are not the latest. It first moves the snapshot on, if nothing that was read has changed.

**Test:** `test_a_migration_does_not_carry_its_own_write_over_anothers` in `tests/schemas/test_concurrent_migrations.py`, and the three after it.

**Cost:** Only the refusals.
