# A load wrapped far timestamps of a Parquet file

**Showed as:** 9999-12-31 was stored as a day in 1816.

**Cause:** `INT96` was read in nanoseconds.

**Fix:** It is read in microseconds, and refused inside a list or a struct.

**Test:** `tests/loading/test_load_and_dump.py`, `test_int96_timestamps_are_loaded_whatever_their_year`.
