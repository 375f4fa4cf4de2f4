# An open stream replaced rows without the right to update

**Found by:** a model that tested the guards from outside, as a user with few rights.

**Showed as:** A user with only `INSERT` had a stream open while its table got a primary key. Its next batch replaced another's row.

**Cause:** The stream's need was worked out from the table as it had last seen it, and the batch was then written to the new version.

**Fix:** The need names the table, and is worked out from the catalog that it is judged against. For the tick that is the catalog under which the batch is written.

**Test:** `tests/writes/test_streams_across_changes.py`.

**Cost:** one more look into the catalog for each batch of a user without `WRITE`. We did not time it.
