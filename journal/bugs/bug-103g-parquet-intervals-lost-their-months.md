# A load dropped the months of a Parquet interval

**Showed as:** `1 year 2 mons 3 days` was stored as `3 days`.

**Cause:** The Parquet library reads only two of the type's three parts, and takes them as signed.

**Fix:** The type is refused.

**Test:** `tests/loading/test_load_and_dump.py`, `test_a_parquet_interval_is_refused_and_not_stripped_of_its_months`.

**Cost:** Intervals must be written as text, as a dump writes them.
