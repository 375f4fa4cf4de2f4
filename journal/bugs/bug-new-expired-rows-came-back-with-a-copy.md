# Rows that had expired came back with a copy

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** When `int` became `bigint` upstream, 1,000 rows that had expired years ago returned to the table and its views until the next sweep.

**Cause:** A copy staged every row of the upstream.

**Fix:** It leaves out those that had expired before it began. No sweep runs on a table from when it is noted as unsettled.

**Test:** `test_rows_that_have_expired_do_not_come_back_with_a_copy` in `tests/connectors/test_postgres_source_meanings.py`.

**Cost:** A copy computes `expires_at` once more for each row. That was not timed.
