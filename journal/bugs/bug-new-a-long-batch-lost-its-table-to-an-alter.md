# A long batch lost its table to an ALTER

**Found by:** a model that tested clients and changes of schema from outside.

**Showed as:** 1.4 million upserts that waited for an `ALTER TABLE` got `NOT_FOUND`.

**Cause:** They were staged for the version from before the wait.

**Fix:** After its claim, the batch is carried to any successor, and claims that.

**Test:** `test_a_long_batch_of_upserts_goes_on_through_an_alter` in `tests/subscriptions/test_resuming.py`.

**Cost:** None.
