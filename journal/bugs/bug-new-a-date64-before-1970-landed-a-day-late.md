# A `date64` before 1970 landed a day late

**Showed as:** Noon of 31 December 1969, as a `date64`, was ingested as 1 January 1970, and as a parameter deleted that day's row.

**Cause:** Arrow's cast to days rounds towards zero, and does not check that they fit in 32 bits.

**Fix:** The days are rounded down, and too many are refused. Loads and ingests have since come to refuse any time of day, and so have parameters, which still dropped it.

**Test:** `tests/clients/test_ingest.py`, `test_a_date64_with_a_time_of_day_is_refused` and
`test_a_date64_parameter_with_a_time_of_day_is_refused`.

**Cost:** Rows that were stored so keep their day.
