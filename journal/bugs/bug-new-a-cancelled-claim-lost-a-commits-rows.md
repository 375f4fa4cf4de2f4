# A cancelled claim lost a commit's rows

**Found by:** a model that tested transactions from outside.

**Showed as:** A large `DELETE` timed out under a savepoint. The `COMMIT` succeeded without the transaction's earlier rows of that table.

**Cause:** The claim committed after its statement had stopped waiting. The commit's rows went into the open span, which was then rolled back.

**Fix:** A staged write notes that it is claiming before it asks. A commit first finishes such a claim, and to publish without that is an error.

**Test:** `test_a_commit_keeps_its_rows_after_a_deletion_timed_out_while_it_claimed_their_table` in `tests/transactions/test_failed_statements.py`.

**Cost:** A tick at such a commit.
