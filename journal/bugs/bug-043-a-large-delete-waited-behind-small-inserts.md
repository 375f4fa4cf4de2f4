# A large DELETE waited behind small inserts

**Showed as:** A `DELETE` of 48 MB, beside single rows that were inserted through the same node, failed with 40001 after
a minute.

**Cause:** Probably that the inserts, which its lock held back, kept the room in the node's queue that its own commit
needed.

**Fix:** In c57a5c8, where a statement's write takes no room in that queue.

**Test:** `tests/transactions/test_commits.py`, `test_a_large_delete_commits_past_the_insert_that_its_lock_holds_back`.
