# A date was read as an interval

**Showed as:** `SELECT '2024-01-01' + INTERVAL '1 day'` gave an interval of 2024 years, and a date could be stored in a column of
intervals. PostgreSQL refuses both.

**Cause:** `2024-01` was read as years and months, and `-01` as seconds.

**Fix:** Years and months can't be followed at once by another dash.

**Test:** `crates/sql/tests/sql/answers/functions.txt`, the query above.

**Cost:** None.
