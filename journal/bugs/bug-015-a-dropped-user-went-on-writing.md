# A user went on writing after losing the right

**Showed as:** Rows that were sent after `DROP USER` or `REVOKE` were committed, through `COPY` and through Flight SQL's ingest
(cases 15, 41c, 41d).

**Cause:** Each port checked rights in its own loop. That missed `COPY`, ingest, `COMMIT`, and writes that waited for a lock.

**Fix:** Rights are checked as a write is sealed into a tick. See [171](../171-what-may-a-write-wait-for.md).

**Test:** `tests/security/test_revoking.py`, `test_a_copy_under_way_is_not_committed` and `test_an_open_transaction_is_not_committed`.
