# `currval` forgot a new sequence at the commit

**Found by:** a model that tested transactions from outside.

**Showed as:** After `BEGIN; CREATE TABLE t (id SERIAL); INSERT ...; COMMIT`, `currval` failed with SQLSTATE 55000. And `setval` of a later transaction's new sequence changed `lastval`.

**Cause:** The session knew the sequence by its provisional id, which ends with the transaction and is then given again.

**Fix:** The commit moves what the session knows to the lasting id. A rollback forgets it.

**Test:** The last two tests of `tests/schemas/test_sequence_calls.py`.

**Cost:** None.
