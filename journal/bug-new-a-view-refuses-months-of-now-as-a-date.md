# A view refuses months of now() as a date

**Shows as:** `d < date_trunc('month', now())::date` and `d < (now() - INTERVAL '1 month')::date` are refused in a materialized view with
0A000, though the guide allows the time to be moved, cut and cast. Without the cast both are accepted.

**Cause:** `without_calendar` says such comparisons in plainer ones only if the clock is a timestamp.

**Fix:** None has been tried. The comparison of dates could become one of timestamps first.

The plainer comparisons are many. Outside a plain `WHERE`, five with months are refused as too complex (54000), or three with `=`, or one that
is moved by months twice.

**Test:** `tests/known_bugs/test_sql.py`, which is expected to fail.
