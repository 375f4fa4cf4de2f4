# Nanoseconds were cut in silence

**Showed as:** `deltrie load` of Parquet, and Flight SQL's ingest and parameters, dropped a timestamp's fraction of a microsecond.
`DoPut` refused the same rows. Times that differed became equal, so in a primary key one row could replace another.

**Cause:** These ways in convert as `INSERT` does, and left nanoseconds to Arrow's cast, which cuts. Parquet's `INT96` was read in
microseconds.

**Fix:** Such a timestamp is refused, as such an interval already was. Nanoseconds that are whole microseconds, as pandas usually
has, are taken. Text is still read as `COPY` reads it.

**Test:** `tests/loading/test_load_and_dump.py`, `test_nanoseconds_are_loaded_only_if_they_are_whole_microseconds`, and
`tests/clients/test_ingest.py`, `test_nanoseconds_are_taken_only_if_they_are_whole_microseconds`.

**Cost:** Such data must be rounded first. `INT96` columns are read twice.

**Later:** The items of an array that is a parameter were still cut, so `= ANY($1)` matched rows of another time. They are refused too
(`test_nanoseconds_in_an_array_parameter_delete_no_row_of_another_time`).

A parameter that is a duration or an interval kept its nanoseconds until it was added to a timestamp, which cut them. So `at = start + $1`
matched rows of another time. It is refused as well (`test_nanoseconds_in_an_interval_parameter_delete_no_row_of_another_time`).
