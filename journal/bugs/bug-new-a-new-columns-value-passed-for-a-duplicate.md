# A new column's value passed for a duplicate

**Found by:** a model that tested clients from outside, and a review of the known limits.

**Showed as:** After `ADD COLUMN`, a batch under a used number was a duplicate whatever it had in the new column. And a batch that was sent again as text, after a change of type, got `FAILED_PRECONDITION`, which says that it took no effect.

**Cause:** Batches were compared without their last columns, also those that the producer had sent. One status stood for "differs" and "can't be compared".

**Fix:** A column is left out only if it was not sent, or holds its default. A used number that can't be compared, in an altered table, gets `ALREADY_EXISTS`.

**Test:** `tests/writes/test_used_numbers.py`.

**Cost:** A batch that really differs gets the new status too, if its table was ever rewritten.
