# A load's retractions miss a time that was made up

**Found by:** a model that attacked the fixes of loads.

**Showed as:** Two overlapping runs of a file that retracts its own rows left 213,568 rows and as many negative ones. A retraction is also confirmed to no effect if it lacks a key's column with `DEFAULT now()`. And a file that retracts its own row is refused if such a column was added later.

**Cause:** Each run that started before the first batch was saved took its own time. `require_whole_retractions` minded `now()` only in added columns. So a retraction also missed an earlier row in a table without a key, and one that lacked a `SERIAL` column drew a new number.

**Fix:** A made-up time can match only rows of the same write, and `OwnRetractions` checks just that. A load does so before it sends anything, and `COPY` and an ingest at their end. To refuse all such retractions would have been simpler, but files that retract their own rows already worked.

A run now takes a time only once its first batch has been converted. It shares that of a run which began in the last five minutes, or at any time if its file has such retractions. We also weighed a ballot among the runs. It needs a check after each claim of the producer, which a client can't see until a batch is saved.

A model that attacked the fix added such a column while a load was stopped, and a retraction then missed a row of the first run. A load now records from which row on it has had its present defaults, and earlier rows are not its own.

An `INSERT` that names `_diff` [got the same check later](bug-new-a-retraction-got-a-changed-default.md).

The new tests also showed that a load could not pass `CHECK (seen > '2020-01-01')` on such a column, since its first row was tried at time 0. That is mended.

**Test:** `tests/writes/test_load_times.py`.

**Cost:** A file with `_diff` that lacks such a column is read up to twice more, and each retraction takes up to 40 bytes of memory. It is refused if it retracts earlier rows, even where `current_date` would have matched. If a run was killed or refused by the cluster before its first batch, the next may give its rows that run's time. A run that is paused there for over five minutes can still leave two times in a file without such retractions.
