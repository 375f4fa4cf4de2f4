# Intervals and dates were misread

**Showed as:** `INTERVAL '0.25 months'`, `'1:02.5'`, `'0.7 weeks'` and some dates had other values than in PostgreSQL (cases 17,
40o).

**Cause:** Text was rewritten until Arrow's parsers took it, and their rules differ from PostgreSQL's.

**Fix:** Two small parsers of our own replace them. See [181](../181-when-are-two-values-the-same.md).

**Test:** `tests/queries/test_types.py`, `test_intervals_times_and_long_numbers_are_read_or_refused_as_postgresql_does`.
