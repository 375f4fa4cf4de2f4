# Rows of RETURNING that nobody read filled memory

**Showed as:** Clients that did not read the answers to their writes filled a node
([193](../193-what-did-independent-searches-find.md)).

**Cause:** Those answers were not charged while they waited.

**Fix:** They count as memory for queries.

**Test:** `tests/transactions/test_commits.py`, `test_answers_to_writes_that_nobody_reads_do_not_fill_the_node`.
