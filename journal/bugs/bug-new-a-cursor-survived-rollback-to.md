# A cursor survived ROLLBACK TO

**Showed as:** A cursor that was opened after a savepoint could still be read after rolling back to it
([193](../193-what-did-independent-searches-find.md)).

**Cause:** The rollback undid only writes.

**Fix:** It closes the cursors that were opened since.

**Test:** `tests/transactions/test_commits.py`, `test_rolling_back_to_a_savepoint_closes_only_the_cursors_opened_since`.
