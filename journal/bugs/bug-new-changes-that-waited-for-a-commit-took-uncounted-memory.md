# Changes that waited for a commit took memory that was not counted

**Showed as:** A transaction that kept replacing a view with a long definition was never refused, however much it held. Once
changes to users [waited too](bug-new-rollback-does-not-undo-a-create.md), a user who may only read could do the same by
setting a long password again and again.

**Cause:** Each statement was kept whole until the commit, with its password, and only their number was limited.

**Fix:** Only a password's verifier is kept. Beyond 256 KiB, the statements count as the transaction's memory.

**Test:** `tests/schemas/test_creates.py`, `test_changes_that_wait_for_a_commit_count_as_memory_for_queries` and
`test_a_password_is_not_kept_until_the_commit`.

**Cost:** A node with no memory to spare refuses a transaction with many changes to the catalog, with 53200.
