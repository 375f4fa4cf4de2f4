# A prepared `FETCH` gave values under the wrong names

**Showed as:** A cursor's name was used again for another query. A `FETCH` that had been prepared for the first gave the rows of the second
under the old names and types. psycopg prepares any statement that it has run five times.

**Cause:** A `FETCH` was described once, when it was parsed, and never checked.

**Fix:** Describing its portal gives the columns of the cursor that now has the name, as in PostgreSQL. A client that relies on an earlier
description gets 0A000 if they differ, as it does for a query.

**Test:** `tests/transactions/test_commits.py`, `test_a_prepared_fetch_has_the_columns_of_the_cursor_that_it_reads`.
