# An upsert that changed nothing allowed write skew

**Found by:** a model that tested transactions from outside, as a lead.

**Showed as:** Two `REPEATABLE READ` transactions each touched one row by `DO UPDATE`, to make them conflict, and both committed. In PostgreSQL the second fails.

**Cause:** A row that is as it was counts as unchanged. So such a transaction is checked as `SERIALIZABLE` is, but only `UPDATE` said so. An upsert's changes have no old rows to compare.

**Fix:** At that level, the rows that `DO UPDATE` writes are looked up in the snapshot.

**Test:** `tests/transactions/test_isolation.py`.

**Cost:** one more lookup for each such statement under `REPEATABLE READ`. We did not time it.
