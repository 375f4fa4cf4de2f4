# A view refused a nested comparison with now()

**Showed as:** seed 9100115 of the random tester. `CASE WHEN tz < now() THEN tz END < now() - INTERVAL '1 year'` was refused in a
materialized view with 0A000, though the guide allows a comparison with the time anywhere.

**Cause:** Comparisons with the time moved by months, or cut to a period, are first said in plainer ones. That was done once, when the outer
comparison still had `now()` on both sides, and so was passed over.

**Fix:** It is done again each time that an inner comparison has become a column.

**Test:** `tests/random_sql/found/a-case-of-now-may-be-compared-with-now-less-some-months.slt`.

**Cost:** Such a view may now take seconds to be refused as too complex: 6.6 s at worst, in a development build on a loaded machine.
