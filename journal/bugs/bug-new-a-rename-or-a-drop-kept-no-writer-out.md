# A rename or a drop kept no writer out

**Found by:** a model that tested transactions from outside.

**Showed as:** A transaction renamed a table, copied it and dropped it. Rows that others inserted after the copy were acknowledged and lost. Another session's renames of columns, during a rewrite, gave one column the values of another.

**Cause:** Only a rewrite locked its table, and no change of a definition waited for a lock.

**Fix:** A change is tried out first, locks the committed tables that it touches, and is tried again. A lone `DROP` still waits for nobody: it is the way out of a full node, and whoever had the table fails at its commit.

A lock lasts 20 s, which would have ended every long `DROP`, `CREATE` and `COPY` in one transaction. So a lost lock is taken again if the transaction has locked no rows and has read none of those tables. Its change then means the same at any time.

**Test:** `test_a_write_waits_for_a_migration_and_goes_to_the_table_that_has_the_name_then`, `test_a_rename_waits_for_a_rewrite` and `test_a_lost_lock_fails_just_the_transactions_that_relied_on_it` in `tests/schemas/test_concurrent_migrations.py`. Three tests of `tests/schemas/test_drops.py` replaced a locked table in one transaction. They now send the `DROP` alone, and assert what they did.

**Cost:** A tick more for each such change. Writers wait for its transaction. A migration that renames and copies must commit within 20 s.
