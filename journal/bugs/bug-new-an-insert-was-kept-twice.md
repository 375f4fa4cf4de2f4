# An insert was kept twice

**Found by:** a model that checked clients' records against the promises.

**Showed as:** Thirty inserts of 1,000 rows committed 31,000, while memory for statements was short.

**Cause:** `Transaction::keep` added the rows and then failed to charge for them. Its caller took the error to mean that nothing was done, and ran the statement's plan.

**Fix:** `keep`, which every write passes, takes its batch back when it fails. So does a change to the catalog.

**Test:** `test_an_insert_that_first_lacked_memory_is_kept_once` in `tests/transactions/test_failed_statements.py`. It needs a race to fail, and failed in its one run on a4d8d79.

**Cost:** None.
